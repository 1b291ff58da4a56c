# Errors in TOML files named Go types

**Found by** a test with files as users type them (model-labelled). An unquoted `example.com = 500`, a no-break space, a typographic quote or
`landmark_interval = 30` gave Go type names, or characters that were not in the file.

**Cause.** The decoder's message was passed on. **Fix.** `describeDecodeError` names the line, the key and the cause. Accepted files are unchanged.

**Tests.** `TestDecodeErrorNamesLineKeyAndCause`, `FuzzDecodeErrorHasALine`.
