package config

import (
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

func TestDecodeErrorNamesLineKeyAndCause(t *testing.T) {
	const overrides = "[rate_limits.certificates_per_domain.overrides]\n"
	for text, expected := range map[string]string{
		overrides + "example.com = 500":                         `line 2: rate_limits.certificates_per_domain.overrides."example.com": a key that contains a dot needs quotes`,
		overrides + "https://acme.example/1 = 500":              "line 2: rate_limits.certificates_per_domain.overrides: expected KEY = VALUE; a key with",
		"[ca]\nmirror_quorum =\u00a03":                          "line 2: ca.mirror_quorum: U+00A0 is a no-break",
		"[ca]\r\nmirror_quorum\u00a0= 3\r\n":                    "line 2: ca.mirror_quorum: U+00A0 is a no-break",
		"[ca]\n\u200bmirror_quorum = 3":                         "line 2: ca.mirror_quorum: U+200B is an invisible character",
		"[ca]\nid = “32473.1”":                                  "line 2: ca.id: “ is a typographic quote",
		"[ca]\nid = \"32473.1”\n":                               "line 2: ca.id: ” is a typographic quote",
		"[ca]\nid = 32473.1.1":                                  "line 2: ca.id: expected newline but got '.'; expected a quoted trust anchor ID",
		"data_root = \"/caf\xe9\"":                              "line 1: data_root: the byte 0xE9 is not UTF-8",
		"[sequencer]\nlog_number = 1\nlandmark_interval = 30":   `line 3: sequencer.landmark_interval: "30" is not a duration`,
		"[sequencer]\nlog_number = 70000":                       "line 2: sequencer.log_number: expected an integer from 0 to 65535",
		"[sequencer]\nlog_number =\n":                           "line 2: sequencer.log_number: unexpected end of line",
		"[sequencer]\nlog_number = 1\nlog_number = 2":           "line 3: sequencer.log_number: key log_number is already defined",
		"[sequencer]\nreplicas = [\n{address = 1},\n]":          "line 3: sequencer.replicas.address: expected text in quotes",
		"[sequencer]\nreplicas = [\n{address = ''},\n'a:1',\n]": "line 4: sequencer.replicas: expected an array in square brackets, each element a table",
		"[sequencer]\nreplicas = [\n{address = ‘a:1’},\n]":      "line 3: sequencer.replicas: ‘ is a typographic quote",
		"[[sequencer]]":                                         "line 1: sequencer: expected a table",
		"[policy]\nallowed_suffixes = 'example.com'":            "line 2: policy.allowed_suffixes: expected an array",
		"[validation]\nrequire_ipv6 = 'no'":                     `line 2: validation.require_ipv6: expected true or false`,
		"[validation]\nallowed_ranges = ['10.0.0.1']":           `line 2: validation.allowed_ranges: expected an array in square brackets, each element a quoted address range`,
		"[acme]\nexternal_account_required = 'yes'":             "line 2: acme.external_account_required: expected true or false",
		"[[mirrors]]\nfrom = 5":                                 "line 2: mirrors.from: expected a time such as",
	} {
		if _, err := parseCluster(text); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q: the error is %v, expected it to start with %q", text, err, expected)
		}
	}
	checkErrorMentions(t, parseDocument([]byte("\nlog_level = 'verbose'"), NewNode()), `line 2: log_level: expected "DEBUG"`)
}

func FuzzDecodeErrorHasALine(f *testing.F) {
	for _, text := range []string{"[sequencer]\nlandmark_interval = 30", "mirrors = [{id = 1.5}, 2]", "generations.a.b = “1”\r\n", "[[ca.id]]\n'' = ["} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, target := range []document{NewCluster(), NewNode(), new(externalAccountKeys)} {
			if err := toml.Unmarshal(text, target); err != nil && !strings.HasPrefix(describeDecodeError(text, target, err).Error(), "line ") {
				t.Errorf("the error %v has no line", err)
			}
		}
	})
}
