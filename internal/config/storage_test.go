package config

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func TestStorageSettingsAreChecked(t *testing.T) {
	for expected, change := range map[string]func(*Storage){
		"<nil>":                                  func(s *Storage) { s.RetentionDays = 35 },
		"retention_days = 34: expected 0, or 35": func(s *Storage) { s.RetentionDays = 34 },
		"retention_days = -1":                    func(s *Storage) { s.RetentionDays = -1 },
		"because storage.s3.bucket is set":       func(s *Storage) { s.S3.Endpoint = "" },
		"CA IDs as keys":                         func(s *Storage) { s.SafeToPruneBefore = map[string]uint64{"ca": 1} },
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

func TestPruningLimitFollowsTheRootProgram(t *testing.T) {
	const all = math.MaxUint64
	caID, _ := mtc.ParseTrustAnchorID("32473.1")
	serial := uint64(mtc.NewSerial(2, 700))
	for name, test := range map[string]struct {
		cluster  *Cluster
		limits   map[string]uint64
		expected [3]uint64 // for logs 1 to 3
	}{
		"mirror without a value":    {nil, nil, [3]uint64{all, all, all}},
		"public CA without a value": {NewCluster(), nil, [3]uint64{}},
		"value in log 2":            {NewCluster(), map[string]uint64{"32473.1": serial}, [3]uint64{all, 700, 0}},
		"value of another CA":       {nil, map[string]uint64{"32473.9": serial}, [3]uint64{}},
	} {
		node := Node{Cluster: test.cluster, Storage: Storage{SafeToPruneBefore: test.limits}}
		for index, expected := range test.expected {
			if limit := node.GetPruningLimit(caID, uint16(index+1)); limit != expected {
				t.Errorf("%s: the limit of log %d is %d, expected %d", name, index+1, limit, expected)
			}
		}
	}
}

func TestOnlyTheShortestRetentionDiscardsSkippedEntries(t *testing.T) {
	for index, node := range []Node{
		{Storage: Storage{RetentionDays: 35}}, {}, {Storage: Storage{RetentionDays: 3650}}, {Storage: Storage{RetentionDays: 35}, Cluster: NewCluster()},
		{Storage: Storage{RetentionDays: 35, SafeToPruneBefore: map[string]uint64{"32473.1": 0}}},
	} {
		if retains := node.MayRetainLonger(); retains != (index > 0) {
			t.Errorf("%+v: MayRetainLonger is %t", node.Storage, retains)
		}
	}
}
