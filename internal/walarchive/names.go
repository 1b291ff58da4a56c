package walarchive

import (
	"fmt"
	"strconv"
	"strings"
)

// IsObjectName reports whether an archive may have an object of that name. Such a name is a safe relative path.
func IsObjectName(name string) bool {
	group, rest, _ := strings.Cut(name, "/")
	kind, fileName, _ := strings.Cut(rest, "/")
	return isPathElement(group, "abcdefghijklmnopqrstuvwxyz0123456789-") && isPathElement(fileName, "0123456789abcdef-") &&
		(kind == "log" || kind == "manifest" || kind == "blob" || kind == "kept")
}

func isPathElement(element, alphabet string) bool {
	const maxLength = 64
	return element != "" && len(element) <= maxLength && strings.TrimLeft(element, alphabet) == ""
}

// IsObjectPrefix reports whether prefix is a directory of objects, with its final slash.
func IsObjectPrefix(prefix string) bool {
	return strings.HasSuffix(prefix, "/") && IsObjectName(prefix+"0")
}

// IsLogName reports whether a name or prefix belongs to the log, whose newest object has the first name.
func IsLogName(name string) bool { return strings.Contains(name, "/log/") }

// objectNames contains the prefixes of one group's objects. Each number in a name has 16 hexadecimal digits.
type objectNames struct {
	logPrefix, manifestPrefix, blobPrefix, keptPrefix string
}

func newObjectNames(group string) objectNames {
	return objectNames{group + "/log/", group + "/manifest/", group + "/blob/", group + "/kept/"}
}

// logPosition identifies a log object. The first object of a generation has firstIndex 0, whatever it contains.
type logPosition struct{ generation, firstIndex uint64 }

func (n objectNames) formatLogName(position logPosition) string {
	return fmt.Sprintf("%s%016x-%016x", n.logPrefix, ^position.generation, ^position.firstIndex)
}

func (n objectNames) parseLogName(name string) (logPosition, error) {
	numbers, err := parseNumbers(name, n.logPrefix, 2)
	if err != nil {
		return logPosition{}, err
	}
	return logPosition{^numbers[0], ^numbers[1]}, nil
}

func (n objectNames) formatManifestName(sequence uint64) string {
	return fmt.Sprintf("%s%016x", n.manifestPrefix, ^sequence)
}

func (n objectNames) parseManifestName(name string) (sequence uint64, err error) {
	numbers, err := parseNumbers(name, n.manifestPrefix, 1)
	if err != nil {
		return 0, err
	}
	return ^numbers[0], nil
}

// formatBlobPrefix sorts after the blobs of earlier sequence numbers, and before all others.
func (n objectNames) formatBlobPrefix(sequence uint64) string {
	return fmt.Sprintf("%s%016x-", n.blobPrefix, sequence)
}

func (n objectNames) formatBlobName(blob blobID) string {
	return fmt.Sprintf("%s%x", n.formatBlobPrefix(blob.sequence), blob.hash)
}

// keptRange is a manifest, or 0, and the log generations that an operator may still need.
type keptRange struct{ sequence, firstGeneration, lastGeneration uint64 }

func (n objectNames) formatKeptName(kept keptRange) string {
	return fmt.Sprintf("%s%016x-%016x-%016x", n.keptPrefix, kept.sequence, kept.firstGeneration, kept.lastGeneration)
}

func (n objectNames) parseKeptName(name string) (keptRange, error) {
	numbers, err := parseNumbers(name, n.keptPrefix, 3)
	if err != nil {
		return keptRange{}, err
	}
	return keptRange{numbers[0], numbers[1], numbers[2]}, nil
}

func parseNumbers(name, prefix string, count int) ([]uint64, error) {
	suffix, hasPrefix := strings.CutPrefix(name, prefix)
	fields := strings.Split(suffix, "-")
	numbers := make([]uint64, 0, count)
	for _, field := range fields {
		number, err := strconv.ParseUint(field, 16, 64)
		if err == nil && len(field) == 16 && field == strings.ToLower(field) {
			numbers = append(numbers, number)
		}
	}
	if !hasPrefix || len(fields) != count || len(numbers) != count {
		return nil, fmt.Errorf("the store contains %q, which is not the name of an archive's object: delete it", name)
	}
	return numbers, nil
}
