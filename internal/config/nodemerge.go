package config

import (
	"errors"
	"io/fs"
	"reflect"
	"slices"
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
	case target.Type() == reflect.TypeFor[[]MirroredCA]():
		target.Set(reflect.ValueOf(mergeMirroredCAs(target.Interface().([]MirroredCA), previous.Interface().([]MirroredCA), next.Interface().([]MirroredCA))))
	case kind == reflect.Map && !target.IsNil() && next.Len() > 0:
		for _, key := range slices.Concat(previous.MapKeys(), next.MapKeys()) {
			before, after := previous.MapIndex(key), next.MapIndex(key)
			// An added key keeps the operator's value. The zero Value deletes a key.
			if before.IsValid() && (!after.IsValid() || !before.Equal(after)) || !before.IsValid() && !target.MapIndex(key).IsValid() {
				target.SetMapIndex(key, after)
			}
		}
	case kind == reflect.Slice && target.Type().Elem().Kind() == reflect.Struct && previous.Len() == next.Len() && next.Len() <= target.Len():
		for index := range next.Len() {
			applyDifferences(target.Index(index), previous.Index(index), next.Index(index))
		}
	default:
		target.Set(next)
	}
}

// mergeMirroredCAs matches entries by their certificate, or the first by its position. It keeps those that the operator has added.
func mergeMirroredCAs(edited, previous, next []MirroredCA) []MirroredCA {
	for nextIndex, ca := range next {
		findEntry := func(cas []MirroredCA) int {
			index := slices.IndexFunc(cas, func(other MirroredCA) bool { return other.CertificateFile == ca.CertificateFile })
			if index < 0 && nextIndex == 0 && len(cas) > 0 {
				return 0
			}
			return index
		}
		switch editedIndex, previousIndex := findEntry(edited), findEntry(previous); {
		case editedIndex < 0:
			edited = append(edited, ca)
		case previousIndex >= 0:
			applyDifferences(reflect.ValueOf(&edited[editedIndex]).Elem(), reflect.ValueOf(previous[previousIndex]), reflect.ValueOf(ca))
		}
	}
	return edited
}
