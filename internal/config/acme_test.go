package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSyntaxErrorRevealsNoExternalAccountKey(t *testing.T) {
	key := strings.Repeat("zWND", 12)
	path := filepath.Join(t.TempDir(), "keys.toml")
	if err := os.WriteFile(path, []byte(`first = "`+key+"\"\nsecond = "+key+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := LoadExternalAccountKeys(path)
	if err == nil || !strings.Contains(err.Error(), "line 2") || strings.Contains(err.Error(), key[:8]) {
		t.Errorf("the error is %v, expected one that names line 2 and no key", err)
	}
}
