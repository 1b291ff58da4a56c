package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestStorageSettingsAreChecked(t *testing.T) {
	for expected, change := range map[string]func(*Storage){
		"<nil>":                                  func(s *Storage) { s.RetentionDays = 35 },
		"retention_days = 34: expected 0, or 35": func(s *Storage) { s.RetentionDays = 34 },
		"retention_days = -1":                    func(s *Storage) { s.RetentionDays = -1 },
		"because storage.s3.bucket is set":       func(s *Storage) { s.S3.Endpoint = "" },
		"without a path":                         func(s *Storage) { s.S3.Endpoint += "/bucket" },
		"an http or https URL":                   func(s *Storage) { s.S3.Endpoint = "s3.test" },
		"a valid bucket name":                    func(s *Storage) { s.S3.Bucket = "a/b" },
		"storage.s3.prefix":                      func(s *Storage) { s.S3.Prefix = "../other" },
		"storage.s3.access_key_id":               func(s *Storage) { s.S3.AccessKeyID = "" },
		"storage.s3.secret_key_file":             func(s *Storage) { s.S3.SecretKeyFile = "" },
		"storage.s3.local_mib":                   func(s *Storage) { s.S3.LocalMiB = -1 },
	} {
		storage := newStorage()
		storage.S3.Endpoint, storage.S3.Bucket, storage.S3.AccessKeyID, storage.S3.SecretKeyFile = "https://s3.test", "log", "id", "secret"
		change(&storage)
		var problems checker
		storage.check(&problems)
		if err := problems.getError(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
