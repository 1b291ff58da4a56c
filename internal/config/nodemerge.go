package config

import (
	"errors"
	"io/fs"
	"reflect"
)

// MergeNodeFile returns the node file at path with the values in which next differs from previous. Every other value
// stays as the operator has edited it: a reset data_dir, for example, would start the node on an empty disk.
func MergeNodeFile(path string, previous, next *Node) (*Node, error) {
	edited, err := readNodeFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return next, nil
	} else if err != nil {
		return nil, err
	}
	applyDifferences(reflect.ValueOf(edited), reflect.ValueOf(previous), reflect.ValueOf(next))
	return edited, edited.Check()
}

// applyDifferences descends into tables and arrays of tables, and replaces any other value as a whole.
func applyDifferences(target, previous, next reflect.Value) {
	switch kind := target.Kind(); {
	case reflect.DeepEqual(previous.Interface(), next.Interface()):
	case kind == reflect.Pointer && !target.IsNil() && !previous.IsNil() && !next.IsNil():
		applyDifferences(target.Elem(), previous.Elem(), next.Elem())
	case kind == reflect.Struct && target.Type().Field(0).Tag.Get("toml") != "":
		for index := range target.NumField() {
			applyDifferences(target.Field(index), previous.Field(index), next.Field(index))
		}
	case kind == reflect.Slice && target.Type().Elem().Kind() == reflect.Struct && previous.Len() == next.Len() && next.Len() <= target.Len():
		for index := range next.Len() {
			applyDifferences(target.Index(index), previous.Index(index), next.Index(index))
		}
	default:
		target.Set(next)
	}
}
