# Repeats the messages of the failed tests in the output of go test, without the logs of their nodes.
BEGIN { print "\nSummary of the failures:" }

function print_line(line) { print substr(line, 1, 400) }

# A failed test prints its first 4 and last 8 lines, because its error can precede or follow long output.
function flush_test(    position) {
	for (position = 1; position <= line_count; position++) {
		if (position <= 4 || position > line_count - 8) print_line(lines[position])
		else if (position == 5) print "    [...]"
	}
	line_count = 0
}

/^ *--- FAIL/ { flush_test(); print_line($0); is_in_test = 1; next }
is_in_test && /^ / { if ($0 !~ /^ +\{"time"|node\.log:$|^ *$/) lines[++line_count] = $0; next }
{ flush_test(); is_in_test = 0 }
/^(panic: |fatal error: |WARNING: DATA RACE)/ { stack_line_count = 16 }
stack_line_count-- > 0 || /^FAIL\t|^make: \*\*\*/ { print_line($0) }
END { flush_test() }
