package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
)

// confirmationFlag belongs to the commands that cannot be undone and affect more than their arguments name.
type confirmationFlag struct {
	Yes bool `help:"Do not ask for confirmation. A script needs it; without it, the command only shows what it would do."`
}

// confirmAction prints preview, and returns nil only if the operator agrees.
func (f confirmationFlag) confirmAction(ctx context.Context, preview string) error {
	fmt.Fprintf(os.Stderr, "%s\nThis cannot be undone.\n", preview)
	if f.Yes {
		return nil
	}
	unconfirmed := usageError{errors.New(`nothing was changed; confirm with --yes, or answer "yes" on a terminal`)}
	if input, err := os.Stdin.Stat(); err != nil || input.Mode()&fs.ModeCharDevice == 0 {
		return unconfirmed // The input of a script is meant for other commands.
	}
	fmt.Fprint(os.Stderr, `Type "yes" to continue: `)
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // After an error, the line is incomplete.
		lines <- line
	}()
	var line string
	select {
	case line = <-lines:
	case <-ctx.Done():
	}
	if !strings.HasSuffix(line, "\n") {
		fmt.Fprintln(os.Stderr)
	} else if strings.EqualFold(strings.TrimSpace(line), "yes") {
		return nil
	}
	return unconfirmed
}
