package config

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"heliotrope.example/mtca/mtc"
)

// The TOML library describes errors by Go types and by bytes, and gives some no position. This file restates them.

// location is a key or an array element of a file.
type location struct {
	offset int
	key    []string
	// unquotedValue is the text of a number or a boolean.
	unquotedValue []byte
}

// outline is the part of a file before its first syntax error.
type outline struct {
	locations []location // in the order of the file
	table     []string   // the last table header
	complete  bool
}

func parseOutline(text []byte) *outline {
	var result outline
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		if expression := parser.Expression(); expression.Kind == unstable.KeyValue {
			result.addValue(result.addKey(result.table, expression), expression.Value())
		} else {
			result.table = result.addKey(nil, expression)
		}
	}
	result.complete = parser.Error() == nil
	return &result
}

func (o *outline) addKey(prefix []string, node *unstable.Node) []string {
	added := location{key: slices.Clone(prefix)}
	for parts := node.Key(); parts.Next(); {
		if len(added.key) == len(prefix) {
			added.offset = int(parts.Node().Raw.Offset)
		}
		added.key = append(added.key, string(parts.Node().Data))
	}
	o.locations = append(o.locations, added)
	return added.key
}

func (o *outline) addValue(key []string, value *unstable.Node) {
	if value.Raw.Length > 0 {
		added := location{offset: int(value.Raw.Offset), key: key}
		if value.Kind == unstable.Integer || value.Kind == unstable.Float || value.Kind == unstable.Bool {
			added.unquotedValue = value.Data
		}
		o.locations = append(o.locations, added)
	}
	for children := value.Children(); children.Next(); {
		if child := children.Node(); child.Kind == unstable.KeyValue {
			o.addValue(o.addKey(key, child), child.Value())
		} else {
			o.addValue(key, child)
		}
	}
}

// findKey returns the key that the text at offset belongs to, if any.
func (o *outline) findKey(text []byte, offset int) []string {
	var last location
	for _, candidate := range o.locations {
		if candidate.offset <= offset {
			last = candidate
		}
	}
	if o.complete || len(o.locations) > 0 && offset <= o.locations[len(o.locations)-1].offset {
		return last.key
	}
	// The statement has a syntax error. It is the first one after the outline.
	start := 0
	if len(o.locations) > 0 {
		start = findLineEnd(text, last.offset)
	}
	if match := keyPattern.FindSubmatch(text[min(start, offset):findLineEnd(text, offset)]); match != nil {
		return append(slices.Clone(o.table), strings.Split(string(match[1]), ".")...)
	}
	return o.table
}

var (
	keyPattern     = regexp.MustCompile(`(?m)^[\pZ\p{Cf}\t]*([\w.-]+)[\pZ\p{Cf}\t]*=`)
	bareKeyPattern = regexp.MustCompile(`^[\w-]+$`)
	// goTermPattern matches the messages of libraries that name a Go type or function.
	goTermPattern    = regexp.MustCompile(`cannot (decode|store|be stored)|^(netip\.|slog:|parsing time)`)
	codePointPattern = regexp.MustCompile(`U\+00[0-7][0-9A-F] '`)
)

func findLineEnd(text []byte, offset int) int {
	line, _, _ := bytes.Cut(text[offset:], []byte("\n"))
	return offset + len(line)
}

// describeDecodeError restates the error of decoding text into target with its line, its key and its cause.
func describeDecodeError(text []byte, target document, err error) error {
	root, parsed := reflect.TypeOf(target), parseOutline(text)
	offset, found := findErrorOffset(text, parsed, root, err)
	if !found {
		return err
	}
	lineStart := bytes.LastIndexByte(text[:offset], '\n') + 1
	line := strings.TrimSuffix(string(text[lineStart:findLineEnd(text, offset)]), "\r")
	key, column := parsed.findKey(text, offset), min(offset-lineStart, len(line))
	valueType, depth := findType(root, key)
	cause := strings.TrimPrefix(err.Error(), "toml: ")
	switch character := describeCharacter(line, column); {
	case character != "" && !parsed.complete:
		cause = character
	case valueType != nil && depth < len(key) && goTermPattern.MatchString(cause) && depth > 0 && isMapKey(root, key[:depth]):
		key = append(key[:depth-1:depth-1], strings.Join(key[depth-1:], "."))
		cause = "a key that contains a dot needs quotes, as in " + formatKey(key[depth-1:]) + " = ..."
	case valueType != nil && goTermPattern.MatchString(cause):
		key, cause = key[:depth], "expected "+describeType(valueType)
	case strings.HasPrefix(cause, "expected '=' after key"):
		cause = `expected KEY = VALUE; a key with characters other than letters, digits, "-" and "_" needs quotes`
	case !parsed.complete:
		cause = strings.NewReplacer("character U+000A", "end of line", "character U+000D", "end of line").Replace(codePointPattern.ReplaceAllString(cause, "'"))
		if valueType != nil && depth > len(parsed.table) && keyPattern.MatchString(line) {
			cause += "; expected " + describeType(valueType)
		}
	}
	position := fmt.Sprint("line ", bytes.Count(text[:offset], []byte("\n"))+1)
	if _, isSecret := target.(*externalAccountKeys); isSecret {
		// The line, and what looks like its key, may be a MAC key, which must not reach the node's log.
		if depth < len(key) || strings.Contains(cause, "needs quotes") {
			cause = "the key ID needs quotes"
		}
		return fmt.Errorf(`%s, column %d: %s; expected KEY_ID = "MAC key"`, position, column+1, cause)
	}
	if len(key) > 0 {
		position += ": " + formatKey(key)
	}
	if line = strings.TrimLeft(line, " \t"); !utf8.ValidString(line) || strings.ContainsFunc(line, func(r rune) bool { return r != '\t' && !strconv.IsPrint(r) }) {
		line = strconv.Quote(line)
	}
	return fmt.Errorf("%s: %s\n  %.200s", position, cause, line)
}

// findErrorOffset also finds the number or boolean that a text type rejected, for which the library has no position.
func findErrorOffset(text []byte, parsed *outline, root reflect.Type, err error) (offset int, found bool) {
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		for range line - 1 {
			offset = findLineEnd(text, offset) + 1
		}
		return offset + column - 1, true
	}
	for _, candidate := range parsed.locations {
		valueType, _ := findType(root, candidate.key)
		if valueType == nil || candidate.unquotedValue == nil {
			continue
		}
		value, isText := reflect.New(getElementType(valueType)).Interface().(encoding.TextUnmarshaler)
		if isText && fmt.Sprint(value.UnmarshalText(candidate.unquotedValue)) == err.Error() {
			return candidate.offset, true
		}
	}
	return 0, false
}

// describeCharacter names the character of line that a word processor or a web page has put in place of TOML's own.
func describeCharacter(line string, column int) string {
	isQuote := func(r rune) bool { return unicode.In(r, unicode.Pi, unicode.Pf) || r == '„' || r == '‚' }
	if index := strings.IndexFunc(line[:column], isQuote); index >= 0 && column == len(line) {
		column = index // It has left a string unterminated.
	}
	switch character, size := utf8.DecodeRuneInString(line[column:]); {
	case character == utf8.RuneError && size == 1:
		return fmt.Sprintf("the byte 0x%02X is not UTF-8; save the file as UTF-8", line[column])
	case size <= 1:
		return ""
	case isQuote(character):
		return fmt.Sprintf(`%c is a typographic quote (%U); expected "`, character, character)
	case unicode.Is(unicode.Zs, character):
		return fmt.Sprintf("%U is a no-break or other special space; expected an ordinary space", character)
	case !unicode.IsGraphic(character):
		return fmt.Sprintf("%U is an invisible character; delete it", character)
	default:
		return fmt.Sprintf("%c (%U) is allowed only between quotes or in a comment", character, character)
	}
}

func formatKey(key []string) string {
	parts := slices.Clone(key)
	for index, part := range parts {
		if !bareKeyPattern.MatchString(part) {
			parts[index] = strconv.Quote(part)
		}
	}
	return strings.Join(parts, ".")
}

func getElementType(container reflect.Type) reflect.Type {
	for container.Kind() == reflect.Pointer || container.Kind() == reflect.Slice {
		container = container.Elem()
	}
	return container
}

// findType returns the type of key[:depth], which is all of key unless that continues below a single value. The type
// of an unknown key is nil.
func findType(current reflect.Type, key []string) (_ reflect.Type, depth int) {
	for depth, name := range key {
		switch table := getElementType(current); {
		case table.Kind() == reflect.Map:
			current = table.Elem()
		case table.Kind() == reflect.Struct && textTypes[table] == "":
			fields := reflect.VisibleFields(table)
			index := slices.IndexFunc(fields, func(field reflect.StructField) bool { return strings.EqualFold(getKeyName(field), name) })
			if index < 0 {
				return nil, 0
			}
			current = fields[index].Type
		default:
			return current, depth
		}
	}
	return current, len(key)
}

// isMapKey reports whether the user chose the last part of key, which is known.
func isMapKey(root reflect.Type, key []string) bool {
	table, _ := findType(root, key[:len(key)-1])
	return getElementType(table).Kind() == reflect.Map
}

// textTypes describes the types that a file contains as text.
var textTypes = map[reflect.Type]string{
	reflect.TypeFor[Duration]():     `a quoted number with a unit, such as "90s" or "1h"`,
	reflect.TypeFor[ID]():           `a quoted trust anchor ID, such as "32473.1"`,
	reflect.TypeFor[mtc.Hash]():     "a quoted hash",
	reflect.TypeFor[netip.Prefix](): `a quoted address range, such as "10.0.0.0/8"`,
	reflect.TypeFor[slog.Level]():   `"DEBUG", "INFO", "WARN" or "ERROR"`,
	reflect.TypeFor[time.Time]():    "a time such as 2030-01-31T12:00:00Z",
}

// describeType completes "expected ...".
func describeType(value reflect.Type) string {
	switch zero := reflect.Zero(value); {
	case textTypes[value] != "":
		return textTypes[value]
	case value.Kind() == reflect.Pointer:
		return describeType(value.Elem())
	case value.Kind() == reflect.Slice:
		return "an array in square brackets, each element " + describeType(value.Elem())
	case value.Kind() == reflect.String:
		return "text in quotes"
	case value.Kind() == reflect.Bool:
		return "true or false, without quotes"
	case zero.CanUint():
		return fmt.Sprintf("an integer from 0 to %d, without quotes", uint64(1)<<min(value.Bits(), 63)-1)
	case zero.CanInt():
		return "an integer, without quotes"
	case zero.CanFloat():
		return "a number, without quotes"
	default:
		return "a table: [NAME] or { KEY = VALUE }"
	}
}
