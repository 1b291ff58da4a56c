package history

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// Extension ends the name of every history file.
	Extension = ".history"
	// FaultPartition names the file of the Fault records.
	FaultPartition = "faults"
	fileHeader     = "mtca-history 1\n"
)

// Writer appends records to one file. It is safe for concurrent use. A nil *Writer discards records.
type Writer struct {
	created time.Time

	mutex   sync.Mutex
	file    *os.File
	buffer  *bufio.Writer
	encoder *gob.Encoder
	err     error // the first failure, which Close returns
}

// Create starts the partition name in directory. It does not replace an existing file.
func Create(directory, name string) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, name+Extension), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	writer := &Writer{created: time.Now(), file: file, buffer: bufio.NewWriterSize(file, 1<<18)}
	writer.encoder = gob.NewEncoder(writer.buffer)
	_, writer.err = writer.buffer.WriteString(fileHeader)
	return writer, nil
}

// ConvertTime returns moment as a Time that steps of the wall clock do not affect.
func (w *Writer) ConvertTime(moment time.Time) Time {
	if w == nil {
		return 0
	}
	return Time(w.created.UnixMicro() + moment.Sub(w.created).Microseconds())
}

// Now returns the current Time.
func (w *Writer) Now() Time { return w.ConvertTime(time.Now()) }

// Write appends record.
func (w *Writer) Write(record Record) {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(&record)
	}
}

// Close flushes the file. An error means that the history is incomplete.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.buffer.Flush(), w.file.Close())
}

// ReadFile streams the records of one file. An error ends the sequence; it wraps io.ErrUnexpectedEOF
// if the file ends inside a record.
func ReadFile(path string) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		reader := bufio.NewReaderSize(file, 1<<18)
		if header, _ := reader.ReadSlice('\n'); string(header) != fileHeader {
			yield(nil, fmt.Errorf("%s starts with %.20q, expected %q", path, header, fileHeader))
			return
		}
		decoder := gob.NewDecoder(reader)
		for {
			record := new(Record)
			if err := decoder.Decode(record); errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				yield(nil, fmt.Errorf("read %s: %w", path, err))
				return
			}
			if !yield(record, nil) {
				return
			}
		}
	}
}
