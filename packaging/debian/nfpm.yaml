# Built by `make deb`, which sets ARCH and VERSION.
name: qshard
arch: ${ARCH}
version: ${VERSION}
section: database
maintainer: The qshard authors
homepage: https://github.com/wuhollow/qshard
license: Apache-2.0
description: |-
  sharded account-data store over object storage
  Acknowledges a write from the memory of two replicas, and flushes batches
  to an S3 bucket, which is the only long-term state.
depends:
  - ca-certificates
  - passwd
contents:
  - src: dist/qshard
    dst: /usr/bin/qshard
    file_info: { mode: 0755 }
  - src: packaging/debian/qshard.service
    dst: /usr/lib/systemd/system/qshard.service
    file_info: { mode: 0644 }
  - src: packaging/debian/qshard.env
    dst: /etc/qshard/qshard.env
    type: config|noreplace
    file_info: { mode: 0600 }
  - src: packaging/debian/bucket-credentials
    dst: /etc/qshard/bucket-credentials
    type: config|noreplace
    file_info: { mode: 0640 } # postinst gives it to the group qshard.
  - src: LICENSE
    dst: /usr/share/doc/qshard/copyright
    file_info: { mode: 0644 }
scripts:
  postinstall: packaging/debian/postinst
  preremove: packaging/debian/prerm
  postremove: packaging/debian/postrm
