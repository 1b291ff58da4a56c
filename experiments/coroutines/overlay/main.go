// Command overlay writes, to the directory in its argument, a build overlay that makes the product use package
// coroutines. Run it in the root of the module.
package main

import (
	"encoding/json/v2"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

const importDeclaration = `import "heliotrope.example/mtca/experiments/coroutines"`

var packageClause = regexp.MustCompile(`(?m)^package \w+$`)

// replacements holds pairs of old and new text by file. The blank declarations keep imports in use.
var replacements = map[string][]string{
	"internal/workerpool/workerpool.go":       {"func (p *Pool) Go(", "func (*Pool) Go(work func()) { coroutines.Go(work) }\n\nfunc (p *Pool) _("},
	"internal/workerpool/event.go":            {"sync.Cond", "coroutines.Cond"},
	"internal/socketloop/connection_linux.go": {"sync.Cond", "coroutines.Cond"},
	"internal/frontend/httpsserver/http2.go":  {"sync.Cond", "coroutines.Cond", "runtime.Gosched()", "_ = runtime.Gosched; coroutines.Yield()"},
	"internal/admission/run.go":               {"&& <-waiter", "&& coroutines.Block(func() bool { return <-waiter })"},
	"internal/frontend/certificates.go": {
		"return f.subtrees.Get(", "return f.loadSubtree(",
		"// writeCertificate sends", `func (f *Frontend) loadSubtree(ctx context.Context, key subtreeKey, loader otter.Loader[subtreeKey, *signedSubtree]) (loaded *signedSubtree, _ error) {
			err := coroutines.Block(func() (err error) { loaded, err = f.subtrees.Get(ctx, key, loader); return err })
			return loaded, err
		}
		// writeCertificate sends`,
	},
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: overlay OUTPUT_DIRECTORY")
	}
	if err := writeOverlay(".", os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func writeOverlay(moduleRoot, outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	overlay := struct{ Replace map[string]string }{make(map[string]string)}
	for path, pairs := range replacements {
		source, err := os.ReadFile(filepath.Join(moduleRoot, path))
		if err != nil {
			return err
		}
		for index := 0; index < len(pairs); index += 2 {
			if !strings.Contains(string(source), pairs[index]) {
				return fmt.Errorf("%s lacks %q", path, pairs[index])
			}
		}
		changed := packageClause.ReplaceAllString(strings.NewReplacer(pairs...).Replace(string(source)), "$0; "+importDeclaration)
		overlay.Replace[path] = filepath.Join(outputDirectory, filepath.Base(path))
		if err := os.WriteFile(overlay.Replace[path], []byte(changed), 0o600); err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(overlay)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, "overlay.json"), encoded, 0o600)
}
