package main

const (
	backupPackage   = "cli/backup"
	serverCopyFile  = "cli/backup/servercopy.go"
	serverCopyTest  = "TestServerCopiesOnlyWhatItProvesIntact"
	lastPartTest    = "TestGenerationAndClusterExistOnlyAfterTheLastPart"
	replacementTest = "TestBackupWorkerCanBeReplacedAtAnyRequest"
)

// backupMutations remove the rules of a backup's checks, its copies on the server, and its workers.
var backupMutations = []mutation{
	replace("backup_trusts_checks", "cli/backup/shard.go", "return !c.listed.has(object.key) ||",
		"return c.checks.objects.has(object.key) || !c.listed.has(object.key) ||").
		withTest(backupPackage, "TestEachRunReadsEachReusedTableOnce"),
	replace("restore_writes_never_expire", "cli/backup/restore.go", "r.withPermit(ctx)", "ctx").
		withTest(backupPackage, "TestPausedRestoreWorkerStoresNoDataInRunningCluster"),
	replace("backup_check_covers_other_table", "cli/backup/transfer.go",
		" && (object.table == nil || object.table.MetadataChecksum == verified.metadataChecksum)", "").
		withTest(backupPackage, "TestCheckOfOneTableDoesNotCoverAnotherUnderItsKey"),
	replace("backup_trusts_server_checksum", serverCopyFile, "return copied.Checksum == checksum", "return true").
		withTest(backupPackage, serverCopyTest),
	replace("backup_trusts_server_etag", serverCopyFile, "return copied.ETag == sourceETag", "return true").
		withTest(backupPackage, serverCopyTest),
	replace("restore_trusts_unconfirmed_copy", "cli/backup/restoreshard.go",
		"(isStored || isVerified", "(true || isVerified").
		withTest(backupPackage, "TestRestoreOnServerRefusesADamagedTableAndResumesAfterItsRepair"),
	replace("restore_waits_for_no_part", "cli/backup/restore.go", "err = r.finishPart(ctx)", "").
		withTest(backupPackage, lastPartTest),
	replace("restore_worker_takes_newest_generation", "cli/backup/restoreparts.go",
		"return c.generations[index].getStartTime(), err", "return latestTime, err").
		withTest(backupPackage, lastPartTest),
	replace("backup_worker_ignores_earlier_snapshot", "cli/backup/shard.go", "c.previousRun = c.next.runNumber", "").
		withTest(backupPackage, replacementTest),
	replace("backup_worker_reverts_catalog_copy", "cli/backup/claim.go",
		"copied.getStage(r.nonce) >= r.catalog.getStage(r.nonce)", "false").withTest(backupPackage, replacementTest),
	replace("late_worker_begins_its_run_again", "cli/backup/parts.go", "errors.Is(err, bucket.ErrNotFound)",
		"err == nil || errors.Is(err, bucket.ErrNotFound)").
		withTest(backupPackage, "TestLateWorkerDoesNotSupersedeALaterRun"),
}
