package s3store

import (
	"strings"

	"heliotrope.example/mtca/internal/walarchive"
)

// Each commit lists the newest objects of the log, and a service on a file system reads a whole directory for that. So the
// object GROUP/log/GENERATION-INDEX has the key GROUP/log/0/GENERATION-INDEX, with two more slashes in the index that leave
// at most 256 objects in a directory. The keys have the order of the names.
//
// A generation that an earlier release has started keeps its names as keys. It precedes all others, so it is listed last.
const (
	nestedDirectory = "0/"
	// afterNestedDirectory sorts between the keys in nestedDirectory and the other ones.
	afterNestedDirectory = "00"

	generationLength = 16
	logFileLength    = 33
)

// splitLogName returns false unless name is that of a log object.
func splitLogName(name string) (prefix, fileName string, isLogObject bool) {
	index := strings.LastIndexByte(name, '/') + 1
	return name[:index], name[index:], walarchive.IsLogName(name) && len(name)-index == logFileLength
}

// nestName returns the key of name in a generation of this release.
func nestName(name string) string {
	prefix, fileName, isLogObject := splitLogName(name)
	if !isLogObject {
		return name
	}
	return prefix + nestedDirectory + fileName[:logFileLength-4] + "/" + fileName[logFileLength-4:logFileLength-2] + "/" + fileName[logFileLength-2:]
}

// ParseKey returns the name of the object whose key is key below the prefix of a store.
func ParseKey(key string) (name string) {
	if group, path, isNested := strings.Cut(key, "/log/"+nestedDirectory); isNested {
		return group + "/log/" + strings.ReplaceAll(path, "/", "")
	}
	return key
}

// formatKey relies on a caller listing a generation before it uses any of its existing objects.
func (s *Store) formatKey(name string) string {
	if prefix, fileName, isLogObject := splitLogName(name); isLogObject {
		if _, isFlat := s.flatGenerations.Load(prefix + fileName[:generationLength]); isFlat {
			return s.prefix + name
		}
	}
	return s.prefix + nestName(name)
}

func (s *Store) recordFlatGenerations(names []string) {
	for _, name := range names {
		if prefix, fileName, isLogObject := splitLogName(name); isLogObject {
			s.flatGenerations.Store(prefix+fileName[:generationLength], true)
		}
	}
}
