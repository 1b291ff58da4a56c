package inspect

import (
	"encoding/json/jsontext"
	"encoding/json/v2"
	"fmt"
	"strings"
	"time"
)

// Item describes one object as an ordered list of fields. The first is its type.
type Item []Field

// Field is a label and a number, a string or a list of strings.
type Field struct {
	Label string
	Value any
}

// FormatLines returns the value as text, with one line per element of a list.
func (f Field) FormatLines() []string {
	if lines, isList := f.Value.([]string); isList {
		return lines
	}
	return []string{fmt.Sprint(f.Value)}
}

// MarshalJSONTo encodes the item as an object whose member names are the labels in snake case.
func (item Item) MarshalJSONTo(encoder *jsontext.Encoder) error {
	if err := encoder.WriteToken(jsontext.BeginObject); err != nil {
		return err
	}
	for _, field := range item {
		for _, value := range []any{strings.ReplaceAll(strings.ToLower(field.Label), " ", "_"), field.Value} {
			if err := json.MarshalEncode(encoder, value); err != nil {
				return err
			}
		}
	}
	return encoder.WriteToken(jsontext.EndObject)
}

func formatTime(t time.Time) string {
	return t.UTC().Format(time.RFC3339)
}

func formatList[T any](values []T, format func(T) string) []string {
	lines := make([]string, len(values))
	for i, value := range values {
		lines[i] = format(value)
	}
	return lines
}
