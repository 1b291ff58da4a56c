package acme

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"time"
)

// The AppendJSON methods give the same bytes as json.Marshal, which takes 7 times as long for the objects that
// each order transfers. A test sets every field, so that none can be missing here.

// AppendJSON appends the encoding of o.
func (o *Order) AppendJSON(text []byte) []byte {
	text = appendMember(text, `{"status":`, o.Status)
	text = appendOptionalTime(text, `,"expires":`, o.Expires)
	text = appendIdentifiers(append(text, `,"identifiers":`...), o.Identifiers)
	text = appendOptionalMember(text, `,"profile":`, o.Profile)
	text = appendOptionalMember(text, `,"replaces":`, o.Replaces)
	text = appendOptionalError(text, o.Error)
	text = appendList(text, `,"authorizations":[`, o.Authorizations)
	text = appendMember(text, `,"finalize":`, o.Finalize)
	return append(appendOptionalMember(text, `,"certificate":`, o.Certificate), '}')
}

// AppendJSON appends the encoding of a.
func (a *Authorization) AppendJSON(text []byte) []byte {
	text = appendMember(text, `{"status":`, a.Status)
	text = appendOptionalTime(text, `,"expires":`, a.Expires)
	text = a.Identifier.appendJSON(append(text, `,"identifier":`...))
	if a.Wildcard {
		text = append(text, `,"wildcard":true`...)
	}
	text = append(text, `,"challenges":[`...)
	for index := range a.Challenges {
		text = a.Challenges[index].AppendJSON(appendSeparator(text, index))
	}
	return append(text, "]}"...)
}

// AppendJSON appends the encoding of c.
func (c *Challenge) AppendJSON(text []byte) []byte {
	text = appendMember(text, `{"type":`, c.Type)
	text = appendMember(text, `,"url":`, c.URL)
	text = appendMember(text, `,"status":`, c.Status)
	text = appendMember(text, `,"token":`, c.Token)
	text = appendOptionalTime(text, `,"validated":`, c.Validated)
	text = appendOptionalMember(appendOptionalError(text, c.Error), `,"accounturi":`, c.AccountURI)
	text = appendOptionalList(text, `,"issuer-domain-names":[`, c.URIIssuerNames)
	return append(appendOptionalList(text, `,"issuerDomainNames":[`, c.IssuerDomainNames), '}')
}

// AppendJSON appends the encoding of r.
func (r *RenewalInfo) AppendJSON(text []byte) []byte {
	text = appendTime(text, `{"suggestedWindow":{"start":`, r.SuggestedWindow.Start)
	text = append(appendTime(text, `,"end":`, r.SuggestedWindow.End), '}')
	return append(appendOptionalMember(text, `,"explanationURL":`, r.ExplanationURL), '}')
}

func appendIdentifiers(text []byte, identifiers []Identifier) []byte {
	text = append(text, '[')
	for index, identifier := range identifiers {
		text = identifier.appendJSON(appendSeparator(text, index))
	}
	return append(text, ']')
}

func appendOptionalList(text []byte, prefix string, values []string) []byte {
	if len(values) == 0 {
		return text
	}
	return appendList(text, prefix, values)
}

func appendList(text []byte, prefix string, values []string) []byte {
	text = append(text, prefix...)
	for index, value := range values {
		text = appendMember(appendSeparator(text, index), "", value)
	}
	return append(text, ']')
}

func (i Identifier) appendJSON(text []byte) []byte {
	return append(appendMember(appendMember(text, `{"type":`, i.Type), `,"value":`, i.Value), '}')
}

func appendSeparator(text []byte, index int) []byte {
	if index == 0 {
		return text
	}
	return append(text, ',')
}

// appendMember replaces invalid UTF-8 in value, which is the only error of AppendQuote.
func appendMember[Text ~string](text []byte, prefix string, value Text) []byte {
	text, _ = jsontext.AppendQuote(append(text, prefix...), value)
	return text
}

func appendOptionalMember(text []byte, prefix, value string) []byte {
	if value == "" {
		return text
	}
	return appendMember(text, prefix, value)
}

func appendOptionalTime(text []byte, prefix string, value time.Time) []byte {
	if value.IsZero() {
		return text
	}
	return appendTime(text, prefix, value)
}

func appendTime(text []byte, prefix string, value time.Time) []byte {
	return append(value.AppendFormat(append(append(text, prefix...), '"'), time.RFC3339Nano), '"')
}

func appendOptionalError(text []byte, problem *Problem) []byte {
	if problem == nil {
		return text
	}
	encoded, _ := json.Marshal(problem, jsontext.AllowInvalidUTF8(true)) // With this option, a Problem always has an encoding.
	return append(append(text, `,"error":`...), encoded...)
}
