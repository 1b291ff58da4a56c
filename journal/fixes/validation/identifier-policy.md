# Two wrong answers of the identifier policy

Found by an independent test of the ACME state, and by a review of libraries (model-labelled). The table of names in
`internal/profile/identifier_test.go` has both.

- `*.akershus.no` was certified, although it matches the public suffix `nes.akershus.no`. The check found only wildcard rules. It now
  also knows the parents of all explicit ICANN rules. Such wildcards cannot be renewed.
- `xn----x-goa` was refused, because `x/net/idna` counts the positions of hyphens in bytes. The CA now counts characters.

The A-label of an emoji is still accepted: that library applies UTS 46, and has no tables of RFC 5892.
