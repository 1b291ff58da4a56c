// Package config reads, checks and writes the two TOML files of a node: the cluster file, which all nodes of a CA
// share, and the node file. The comment tag of each field is its documentation in the files that `mtca init` writes.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"heliotrope.example/mtca/internal/inputfile"
)

// FormatVersion is the value of the version key of both files.
const FormatVersion = 1

// Duration is a time.Duration in Go's syntax, such as "1h30m".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf(`%q is not a duration: expected a quoted number with a unit, such as "90s" or "1h"`, text)
	}
	return nil
}

// document is a pointer to the struct of a whole file.
type document interface{ check(*checker) }

// readDocument decodes the file at path over the values that target contains. It reports all unknown keys and invalid
// values together.
func readDocument(path string, target document) error {
	text, err := inputfile.Read(path)
	if err != nil {
		return err
	}
	if err := parseDocument(text, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func parseDocument(text []byte, target document) error {
	text, err := inputfile.DecodeText(text)
	if err != nil {
		return err
	}
	var problems checker
	var unknownKeys *toml.StrictMissingError
	switch err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target); {
	case errors.As(err, &unknownKeys):
		for _, unknown := range unknownKeys.Errors {
			line, _ := unknown.Position()
			problems.add("line %d: unknown key %s", line, formatKey(unknown.Key()))
		}
	case err != nil:
		return describeDecodeError(text, target, err)
	}
	target.check(&problems)
	return problems.getError()
}

func marshalDocument(header string, source document) ([]byte, error) {
	text, err := toml.Marshal(source)
	return append([]byte(header), text...), err
}

// ListChangedKeys returns the keys whose values differ between two clusters or two nodes, such as "acme.url".
// An array counts as one key.
func ListChangedKeys[T Cluster | Node](before, after *T) (keys []string) {
	visitChangedKeys("", reflect.ValueOf(*before), reflect.ValueOf(*after), func(key string, _, _ reflect.Value) { keys = append(keys, key) })
	return keys
}

func getKeyName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
	return name
}

func visitChangedKeys(prefix string, before, after reflect.Value, visit func(key string, before, after reflect.Value)) {
	for index := range before.NumField() {
		field := before.Type().Field(index)
		name := getKeyName(field)
		switch {
		case name == "" || name == "-":
		case field.Type.Kind() == reflect.Struct && !field.Type.Implements(reflect.TypeFor[fmt.Stringer]()):
			visitChangedKeys(prefix+name+".", before.Field(index), after.Field(index), visit)
		case !reflect.DeepEqual(before.Field(index).Interface(), after.Field(index).Interface()):
			visit(prefix+name, before.Field(index), after.Field(index))
		}
	}
}
