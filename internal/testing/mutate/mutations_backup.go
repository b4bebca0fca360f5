package main

const (
	backupPackage    = "cli/backup"
	backupChecksFile = "cli/backup/checks.go"
	serverCopyFile   = "cli/backup/servercopy.go"
	serverCopyTest   = "TestServerCopiesOnlyWhatItProvesIntact"
	unknownCheckTest = "TestBackupReadsEveryTableWhoseCheckIsUnknown"
	lastPartTest     = "TestGenerationAndClusterExistOnlyAfterTheLastPart"
	replacementTest  = "TestBackupWorkerCanBeReplacedAtAnyRequest"
)

// backupMutations remove the rules of a backup's rotating checks, its copies on the server, and its workers.
var backupMutations = []mutation{
	replace("backup_check_has_no_deadline", backupChecksFile, "checked.age >= keepCount || ", "").
		withTest(backupPackage, "TestEachTableIsReadWithinKeepRunsThroughFailuresAndChangesOfKeep"),
	replace("backup_trusts_replaced_object", backupChecksFile,
		" && checked.ObjectInfo == c.listed[object.key].ObjectInfo", "").withTest(backupPackage, unknownCheckTest),
	replace("backup_trusts_expired_checks", backupChecksFile, "if isExpired || ", "if _ = isExpired; ").
		withTest(backupPackage, unknownCheckTest),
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
