package audit

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"
	"unicode"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/mtc"
)

// Entry is a Record as `mtca admin audit` prints it. docs/operation/audit.md describes the members.
type Entry struct {
	Time     time.Time            `json:"time"`
	Event    string               `json:"event"`
	Address  string               `json:"address,omitempty"`
	Account  string               `json:"account,omitempty"`
	Order    string               `json:"order,omitempty"`
	Names    []string             `json:"names,omitempty"`
	CA       string               `json:"ca,omitempty"`
	Serials  []string             `json:"serials,omitempty"`
	Methods  []acme.ChallengeType `json:"methods,omitempty"`
	Node     string               `json:"node,omitempty"`
	Operator string               `json:"operator,omitempty"`
	Action   string               `json:"action,omitempty"`

	// The members of a sequencerapi.SerialBlock. The text form omits the data.
	BlockStart string `json:"serial_block_start,omitempty"`
	BlockCount int    `json:"serial_block_count,omitzero"`
	BlockData  []byte `json:"serial_block_data,omitempty"`

	Profile         string         `json:"profile,omitempty"`
	Replaces        string         `json:"replaces,omitempty"`
	ReusedOrders    []string       `json:"reused_orders,omitempty"`
	NotAfter        time.Time      `json:"not_after,omitzero"`
	KeyHash         string         `json:"key_sha256,omitempty"`
	Thumbprint      string         `json:"key_thumbprint,omitempty"`
	Contact         []string       `json:"contact,omitempty"`
	TermsAgreed     bool           `json:"terms_agreed,omitzero"`
	ExternalBinding jsontext.Value `json:"external_binding,omitzero"`

	Quorum      string                 `json:"quorum,omitempty"`
	Evidence    *validation.Evidence   `json:"evidence,omitempty"`
	Validations []*validation.Evidence `json:"validations,omitempty"`
	Problem     *acme.Problem          `json:"problem,omitempty"`
	Message     jsontext.Value         `json:"message,omitzero"`
	ID          string                 `json:"id,omitempty"`
}

// Describe returns the entry of r, which shares no memory that VisitRecords reuses. caIDs has the ID of each CA by index.
func (r *Record) Describe(caIDs []mtc.TrustAnchorID) *Entry {
	encodeID := base64.RawURLEncoding.EncodeToString
	entry := &Entry{
		Time: time.Unix(r.Time, 0).UTC(), Event: r.Kind.String(), Account: encodeID(r.Account), Order: encodeID(r.Order),
		Names: append([]string(nil), r.Names...), Methods: r.Methods.ListMethods(), Problem: r.Problem,
	}
	if address, ok := netip.AddrFromSlice(r.Address); ok {
		entry.Address = address.String()
	}
	if index := int(r.CANumber) - 1; index >= len(caIDs) { // The frontend has not reloaded since the CA was added.
		entry.CA = fmt.Sprint("ca-", r.CANumber)
	} else if index >= 0 {
		entry.CA = caIDs[index].String()
	}
	for _, serial := range r.Serials {
		entry.Serials = append(entry.Serials, serial.Format())
	}
	if entry.Evidence = entry.decodeEvidence(r.Evidence); entry.Evidence != nil && entry.Evidence.PerspectiveCount > 0 {
		entry.Quorum = fmt.Sprintf("%d/%d", len(entry.Evidence.Perspectives), entry.Evidence.PerspectiveCount)
	}
	if detail := r.OrderDetail; detail != nil {
		entry.Profile, entry.Replaces = detail.Profile, detail.Replaces
		for _, order := range detail.ReusedOrders {
			entry.ReusedOrders = append(entry.ReusedOrders, encodeID(order))
		}
	}
	if detail := r.IssuanceDetail; detail != nil {
		entry.NotAfter, entry.KeyHash = time.Unix(detail.NotAfter, 0).UTC(), hex.EncodeToString(detail.KeyHash)
		for _, encoded := range detail.Validations {
			entry.Validations = append(entry.Validations, entry.decodeEvidence(encoded))
		}
	}
	if detail := r.AccountDetail; detail != nil {
		entry.Thumbprint, entry.Contact, entry.TermsAgreed = encodeID(detail.Thumbprint), detail.Contact, detail.TermsAgreed
		entry.ExternalBinding = toJSON(string(detail.ExternalBinding))
	}
	if detail := r.NodeDetail; detail != nil {
		entry.ID, entry.Node, entry.Operator, entry.Action = fmt.Sprintf("%016x", detail.ID), detail.Node, detail.Operator, detail.Action
		if block := detail.Block; block != nil {
			entry.BlockStart, entry.BlockCount, entry.BlockData = block.Start.Format(), block.Count(), bytes.Clone(block.Data)
		}
		if detail.Message != "" {
			entry.Message = toJSON(detail.Message)
		}
	}
	return entry
}

// decodeEvidence returns nil for evidence that is missing or undecodable, and puts the latter into e.Message.
func (e *Entry) decodeEvidence(encoded []byte) *validation.Evidence {
	if len(encoded) == 0 {
		return nil
	}
	evidence, err := validation.DecodeEvidence(encoded)
	if err != nil {
		e.Message = toJSON(fmt.Sprintf("%v: %x", err, encoded))
	}
	return evidence
}

// toJSON returns text if it is a JSON object of a usual depth, and otherwise as a JSON string.
func toJSON(text string) jsontext.Value {
	const maxNestedCount = 1000
	value := jsontext.Value(text)
	if text == "" {
		return nil
	}
	if value.Kind() == '{' && strings.Count(text, "{")+strings.Count(text, "[") <= maxNestedCount && value.IsValid() {
		return value
	}
	quoted, _ := jsontext.AppendQuote(nil, text) // It replaces invalid UTF-8.
	return quoted
}

// AppendJSON appends e as one line.
func (e *Entry) AppendJSON(dst []byte) ([]byte, error) {
	encoded, err := json.Marshal(e, jsontext.AllowInvalidUTF8(true))
	return append(append(dst, encoded...), '\n'), err
}

// AppendLine appends e as one line of the time, the event, and MEMBER=VALUE for the other members of its JSON form.
// No character that a terminal interprets remains.
func (e *Entry) AppendLine(dst []byte) ([]byte, error) {
	encoded, err := e.AppendJSON(nil)
	if err != nil {
		return nil, err
	}
	dst = fmt.Appendf(dst, "%s %s", e.Time.Format(time.RFC3339), e.Event)
	decoder := jsontext.NewDecoder(strings.NewReader(string(encoded)))
	for _, err = decoder.ReadToken(); err == nil && decoder.PeekKind() == '"'; {
		var token jsontext.Token
		var value jsontext.Value
		if token, err = decoder.ReadToken(); err != nil {
			break
		}
		name := token.String()
		if value, err = decoder.ReadValue(); name != "time" && name != "event" && name != "id" && name != "serial_block_data" {
			dst = appendPrintable(fmt.Appendf(dst, " %s=", name), string(value))
		}
	}
	return append(dst, '\n'), err
}

// appendPrintable appends a JSON value. A string without spaces or escapes loses its quotes.
func appendPrintable(dst []byte, value string) []byte {
	if strings.HasPrefix(value, `"`) && !strings.ContainsAny(value, ` \=`) {
		value = strings.Trim(value, `"`)
	}
	for _, character := range value {
		if unicode.IsPrint(character) {
			dst = append(dst, string(character)...)
		} else {
			dst = append(dst, strings.Trim(strconv.QuoteRuneToASCII(character), "'")...)
		}
	}
	return dst
}

// String returns the text form, for a log.
func (e *Entry) String() string {
	text, _ := e.AppendLine(nil)
	return strings.TrimSpace(string(text))
}
