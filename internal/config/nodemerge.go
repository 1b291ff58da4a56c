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
	if edited.Mirror != nil && previous.Mirror != nil && next.Mirror != nil {
		alignMirroredCAs(edited.Mirror, previous.Mirror, next.Mirror)
	}
	applyDifferences(reflect.ValueOf(edited), reflect.ValueOf(previous), reflect.ValueOf(next))
	return edited, edited.Check()
}

// alignMirroredCAs makes the additions and removals of next.CAs in edited and previous, so that their positions correspond.
func alignMirroredCAs(edited, previous, next *MirrorSettings) {
	hasCA := func(settings *MirrorSettings, ca MirroredCA) bool {
		return slices.ContainsFunc(settings.CAs, func(other MirroredCA) bool { return other.CertificateFile == ca.CertificateFile })
	}
	isRemoved := func(ca MirroredCA) bool { return hasCA(previous, ca) && !hasCA(next, ca) }
	edited.CAs = slices.DeleteFunc(edited.CAs, isRemoved)
	previous.CAs = slices.DeleteFunc(slices.Clone(previous.CAs), isRemoved)
	for i, ca := range next.CAs {
		if !hasCA(previous, ca) {
			previous.CAs, edited.CAs = slices.Insert(previous.CAs, i, ca), slices.Insert(edited.CAs, min(i, len(edited.CAs)), ca)
		}
	}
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
