package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
)

// CertificateMatcher reports whether the certificate_file editedPath of a mirror has the CA that mtca init writes to generatedName.
type CertificateMatcher func(editedPath, generatedName string) (bool, error)

// MergeNodeFile returns the node file at path with the values in which next differs from previous. Every other value
// stays as the operator has edited it: a reset data_dir, for example, would start the node on an empty disk.
func MergeNodeFile(path string, previous, next *Node, isCertificateOf CertificateMatcher) (*Node, error) {
	edited, err := readNodeFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return next, nil
	} else if err != nil {
		return nil, err
	}
	applyDifferences(reflect.ValueOf(edited), reflect.ValueOf(previous), reflect.ValueOf(next))
	if edited.Mirror != nil && next != nil && next.Mirror != nil && previous.Mirror != nil {
		if edited.Mirror.CAs, err = mergeMirroredCAs(edited.Mirror.CAs, previous.Mirror.CAs, next.Mirror.CAs, isCertificateOf); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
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
	case target.Type() == reflect.TypeFor[[]MirroredCA](): // mergeMirroredCAs follows.
	case kind == reflect.Map && !target.IsNil():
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

// mergeMirroredCAs keeps the entries that the operator has added, and does not restore those that the operator has removed.
func mergeMirroredCAs(edited, previous, next []MirroredCA, isCertificateOf CertificateMatcher) ([]MirroredCA, error) {
	for _, ca := range next {
		hasFileName := func(other MirroredCA) bool { return filepath.Clean(other.CertificateFile) == ca.CertificateFile }
		previousIndex, editedIndex := slices.IndexFunc(previous, hasFileName), slices.IndexFunc(edited, hasFileName)
		if previousIndex >= 0 && reflect.DeepEqual(previous[previousIndex], ca) {
			continue
		}
		var readErr error
		if editedIndex < 0 || previousIndex < 0 { // Only the name of an entry that mtca init has written identifies its CA.
			editedIndex = slices.IndexFunc(edited, func(other MirroredCA) bool {
				isMatch, err := isCertificateOf(other.CertificateFile, ca.CertificateFile)
				readErr = cmp.Or(readErr, err)
				return isMatch
			})
		}
		if editedIndex < 0 && previousIndex >= 0 {
			editedIndex = findUnreadableEntry(edited, previous, previousIndex, isCertificateOf)
		}
		switch {
		case editedIndex >= 0 && previousIndex >= 0:
			applyDifferences(reflect.ValueOf(&edited[editedIndex]).Elem(), reflect.ValueOf(previous[previousIndex]), reflect.ValueOf(ca))
		case editedIndex >= 0:
		case previousIndex >= 0 && readErr != nil:
			return nil, fmt.Errorf("mirror.cas has no entry for %s, and another entry may be that CA's: %w; copy that certificate to this machine, "+
				"or list the CA's log URL in the urls of its entry only", ca.CertificateFile, readErr)
		case previousIndex < 0 && slices.ContainsFunc(edited, hasFileName):
			return nil, fmt.Errorf("mirror.cas has an entry with certificate_file = %q for another CA; rename that file", ca.CertificateFile)
		case previousIndex < 0:
			edited = append(edited, ca)
		}
	}
	return edited, nil
}

// findUnreadableEntry returns the index of the only entry of edited that has an unreadable certificate, such as one on the mirror's
// machine, and a URL that previous lists only for the CA at previousIndex. Otherwise it returns -1.
func findUnreadableEntry(edited, previous []MirroredCA, previousIndex int, isCertificateOf CertificateMatcher) int {
	ca, otherCAs := previous[previousIndex], slices.Concat(previous[:previousIndex], previous[previousIndex+1:])
	identifiesCA := func(url string) bool {
		return slices.Contains(ca.URLs, url) && !slices.ContainsFunc(otherCAs, func(other MirroredCA) bool { return slices.Contains(other.URLs, url) })
	}
	foundIndex := -1
	for index, entry := range edited {
		if _, err := isCertificateOf(entry.CertificateFile, ca.CertificateFile); err == nil || !slices.ContainsFunc(entry.URLs, identifiesCA) {
			continue
		}
		if foundIndex >= 0 {
			return -1
		}
		foundIndex = index
	}
	return foundIndex
}
