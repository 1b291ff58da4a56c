// Package commandline contains the parsing rules that all commands of both programs share.
package commandline

import (
	"context"
	"fmt"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// NewParser returns the parser of grammar, whose Run methods may take ctx. It drops no value: a repeated flag is an
// error unless its field is a slice or a map, and so is a repeated key of a map.
func NewParser(ctx context.Context, grammar any, options ...kong.Option) *kong.Kong {
	return kong.Must(grammar, append(options,
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.WithBeforeResolve(checkRepeatedFlags),
		kong.TypeMapper(reflect.TypeFor[map[string]string](), kong.MapperFunc(decodeMapEntries)))...)
}

func checkRepeatedFlags(parsed *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, element := range parsed.Path {
		if flag := element.Flag; flag != nil && seen[flag] && !flag.IsCumulative() {
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		}
		seen[element.Flag] = true
	}
	return nil
}

// decodeMapEntries adds KEY=VALUE;... to target.
func decodeMapEntries(decoding *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := decoding.Scan.PopValueInto("KEY=VALUE", &text); err != nil {
		return err
	}
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	entries := target.Interface().(map[string]string)
	for _, entry := range kong.SplitEscaped(text, decoding.Value.Tag.MapSep) {
		key, value, found := strings.Cut(entry, "=")
		if !found {
			return fmt.Errorf("expected KEY=VALUE, got %q", entry)
		}
		if _, exists := entries[key]; exists {
			return fmt.Errorf("the key %q is given more than once", key)
		}
		entries[key] = value
	}
	return nil
}
