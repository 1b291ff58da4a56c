package config

import (
	"path/filepath"
	"time"
)

// Backup says where the leaders of the shards and of the sequencer keep their continuous backup.
type Backup struct {
	Directory        string   `toml:"directory" comment:"An existing directory that the machines of all replicas share, such as an NFS mount."`
	SnapshotInterval Duration `toml:"snapshot_interval" comment:"The longest time between two snapshots. Each starts a generation."`
	GenerationCount  int      `toml:"generation_count" comment:"Number of generations that are kept of each group."`
	S3               BackupS3 `toml:"s3" comment:"With an endpoint, the backup goes to S3-compatible storage instead."`
}

// BackupS3 locates a backup in object storage.
type BackupS3 struct {
	Endpoint      string `toml:"endpoint" comment:"URL of the service."`
	Region        string `toml:"region" comment:"Region of the bucket."`
	Bucket        string `toml:"bucket" comment:"An existing bucket."`
	Prefix        string `toml:"prefix" comment:"A group's objects are below PREFIX/GROUP/."`
	AccessKeyID   string `toml:"access_key_id" comment:"Needs permission to get, put, list and delete objects."`
	SecretKeyFile string `toml:"secret_key_file" comment:"Holds the secret access key, on each replica. Only its owner may be able to read it."`
}

func newBackup() Backup {
	return Backup{SnapshotInterval: Duration{30 * 24 * time.Hour}, GenerationCount: 2, S3: BackupS3{Region: newStorage().S3.Region}}
}

// IsEnabled reports whether b has a destination.
func (b *Backup) IsEnabled() bool { return b.Directory != "" || b.S3.Endpoint != "" }

// GetBucket returns the settings in the form of an archive without a cache.
func (b *BackupS3) GetBucket() S3 {
	return S3{Endpoint: b.Endpoint, Region: b.Region, Bucket: b.Bucket, Prefix: b.Prefix, AccessKeyID: b.AccessKeyID, SecretKeyFile: b.SecretKeyFile}
}

func (b *Backup) check(problems *checker) {
	problems.require(b.Directory == "" || filepath.IsAbs(b.Directory), "backup.directory", b.Directory, "an absolute path")
	problems.require(b.Directory == "" || b.S3.Endpoint == "", "backup.directory", b.Directory, "no value, because backup.s3.endpoint is set")
	problems.require(b.SnapshotInterval.Duration >= time.Second, "backup.snapshot_interval", b.SnapshotInterval.String(), "at least 1s")
	requireRange(problems, "backup.generation_count", b.GenerationCount, 1, 1000)
	b.S3.GetBucket().check(problems, "backup.s3")
}
