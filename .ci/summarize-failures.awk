# Reads the output of `go test -v` and prints only why its tests failed: per failed
# test the first testify assertion, or else its last message, and the start of each
# panic, data race and compiler error.

function append_line(text, line) {
	sub(/^[ \t]+/, "", line)
	gsub(/[ \t]+/, " ", line)
	return line == "" ? text : text "  " substr(line, 1, 300) "\n"
}

function finish_message() {
	if (message ~ /Error Trace:/) {
		if (assertions[test] == "") assertions[test] = message
	} else if (message != "" && message !~ /^[^\n]*: log of node/) {
		last_messages[test] = message
	}
	message = ""
	line_count = 0
}

/^(panic: |fatal error: |WARNING: DATA RACE|# )/ { verbatim_count = 8 }
/^(=== |--- |FAIL|ok )/ { verbatim_count = 0 }
verbatim_count > 0 { verbatim_count--; printf "%s", append_line("", $0); next }

/^=== (RUN|CONT|NAME) / { finish_message(); test = $3; next }
/^ *--- (FAIL|SKIP): / {
	finish_message()
	printf "%s %s\n%s", $2, $3, assertions[$3] != "" ? assertions[$3] : last_messages[$3]
	next
}
/^(FAIL|ok +)\t/ { finish_message(); split("", assertions); split("", last_messages); if ($1 == "FAIL") print; next }
/^    [^ ]+\.go:[0-9]+: / { finish_message(); message = append_line("", $0); line_count = 1; next }
# The line "Messages:" follows a diff, which may be long.
/^        / && line_count > 0 && $1 != "Test:" && (++line_count <= 10 || $1 == "Messages:") { message = append_line(message, $0) }
