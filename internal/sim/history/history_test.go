package history

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func readAll(path string) ([]Record, error) {
	var records []Record
	for record, err := range ReadFile(path) {
		if err != nil {
			return records, err
		}
		records = append(records, *record)
	}
	return records, nil
}

func TestFileRoundTrip(t *testing.T) {
	directory := t.TempDir()
	writer, err := Create(directory, "clients-0")
	if err != nil {
		t.Fatal(err)
	}
	var expected []Record
	for index := range uint64(1000) {
		digest := ComputeDigest([]byte{byte(index)})
		expected = append(expected, Record{Order: &Order{
			Account: 900_000, Scheduled: writer.Now(), Acknowledged: 80_000, FinalizeSent: 300_000, Finished: 900_000,
			Step: StepDone, URL: digest, Names: digest, Key: digest, Serial: 1<<48 | index, Body: digest,
			LeafHash: bytes.Repeat([]byte{0xff}, 16), SubtreeStart: 40_000_000, SubtreeEnd: 40_010_000,
		}})
		writer.Write(expected[index])
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := Create(directory, "clients-0"); !errors.Is(err, os.ErrExist) {
		t.Errorf("creating an existing partition returned %v", err)
	}

	path := filepath.Join(directory, "clients-0"+Extension)
	if records, err := readAll(path); err != nil || !reflect.DeepEqual(records, expected) {
		t.Fatalf("read %d records, error %v; expected the %d written", len(records), err, len(expected))
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if size := len(content) / len(expected); size > 125 {
		t.Errorf("an order takes %d bytes, expected at most 125", size)
	}

	if err := os.WriteFile(path, content[:len(content)-1], 0o644); err != nil {
		t.Fatal(err)
	}
	if records, err := readAll(path); !errors.Is(err, io.ErrUnexpectedEOF) || len(records) != len(expected)-1 {
		t.Errorf("truncated file gave %d records and error %v", len(records), err)
	}
	if err := os.WriteFile(path, []byte("mtca-history 2\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := readAll(path); err == nil || !strings.Contains(err.Error(), "mtca-history 2") {
		t.Errorf("unknown version gave error %v", err)
	}
}
