package admin

import (
	"os"
	"os/user"
	"strconv"

	"heliotrope.example/mtca/mtc"
)

// operatorHeader carries the result of describeOperator, escaped as a URL query value.
const operatorHeader = "Mtca-Operator"

// Stage is the point in an operation at which an Event is recorded.
type Stage uint8

// An operation has either StageDenied, or StageStarted and then StageFinished.
const (
	StageDenied Stage = iota
	StageStarted
	StageFinished
)

// Event is what the audit trail records about an operation.
type Event struct {
	Stage     Stage
	Operation string
	// Operator is the user that the client reported, and RemoteAddress the other end of its connection.
	Operator, RemoteAddress string
	// Message is the request in StageStarted, and the reply in a StageFinished without Err.
	Message any
	Err     error
	// Subjects are those of the request, and in StageFinished also those of the reply.
	Subjects Subjects
}

// Subjects are the keys by which `mtca admin audit` finds an operation.
type Subjects struct {
	Serials []mtc.Serial
	Range   mtc.SerialRange
	Blocks  []SerialBlock
	// Account is an account ID or URL.
	Account string
	// Names also has the hashes of blocked keys.
	Names []string
}

// SerialBlock is a sequencerapi.SerialBlock.
type SerialBlock struct {
	Start mtc.Serial
	Data  []byte
}

// Summarizer is implemented by a request whose bulk is in its Subjects. The result replaces it as Event.Message.
type Summarizer interface{ Summarize() any }

// Subject is implemented by a request or reply that concerns particular certificates, names or an account.
type Subject interface{ AddSubjects(*Subjects) }

func (e *Event) setMessage(message any) {
	e.Message = message
	if summarizer, ok := message.(Summarizer); ok {
		e.Message = summarizer.Summarize()
	}
	switch subject := message.(type) {
	case Subject:
		subject.AddSubjects(&e.Subjects)
	case *mtc.SerialRange:
		e.Subjects.Range = *subject
	}
}

// SetRecorder must precede the first request. record may block. If it fails in StageStarted, the operation is rejected.
func (s *Server) SetRecorder(record func(*Event) error) { s.record = record }

// describeOperator names the user of this process, and the one who ran sudo.
func describeOperator() string {
	description := "uid " + strconv.Itoa(os.Getuid())
	if current, err := user.Current(); err == nil {
		description = current.Username + " (" + description + ")"
	}
	if invoker := os.Getenv("SUDO_USER"); invoker != "" {
		return invoker + " as " + description
	}
	return description
}
