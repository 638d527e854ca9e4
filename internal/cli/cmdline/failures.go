package cmdline

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
)

// maxPrintedFailureCount bounds the failures in a line of text. --json prints all.
const maxPrintedFailureCount = 5

// addFailuresToJSON adds the fields that the HTTP API has.
func addFailuresToJSON(detail map[string]any, failure *client.Error) {
	type checkBody struct {
		Index          int                  `json:"index"`
		Rule           string               `json:"rule,omitempty"`
		Prefix         string               `json:"prefix,omitempty"`
		Key            string               `json:"key,omitempty"`
		Value          *string              `json:"value,omitempty"`
		ValueBase64    []byte               `json:"value_base64,omitempty"`
		IsValueOmitted bool                 `json:"value_omitted,omitempty"`
		TransactionID  client.TransactionID `json:"transaction_id,omitzero"`
	}
	var bodies []checkBody
	for _, check := range failure.Failures {
		body := checkBody{check.Index, check.Rule, check.Prefix, check.Key, nil, check.Value, check.IsValueOmitted, check.TransactionID}
		if check.Value != nil && utf8.Valid(check.Value) {
			body.Value, body.ValueBase64 = new(string(check.Value)), nil
		}
		bodies = append(bodies, body)
	}
	if len(bodies) > 0 {
		detail["failures"], detail["failures_complete"] = bodies, failure.AreFailuresComplete
	}
}

// formatFailures continues the line of an error.
func formatFailures(failure *client.Error) string {
	var text strings.Builder
	for index, check := range failure.Failures {
		if index == maxPrintedFailureCount {
			fmt.Fprintf(&text, "; and %d more, which --json lists", len(failure.Failures)-index)
			break
		}
		if failure.Code == client.ErrConditionFailed {
			fmt.Fprintf(&text, "; conditions[%d]: ", check.Index)
		} else {
			fmt.Fprintf(&text, "; writes[%d]: ", check.Index)
		}
		switch {
		case check.IsValueOmitted:
			fmt.Fprintf(&text, "%.80q was written by %s", check.Key, check.TransactionID)
		case !check.TransactionID.IsZero():
			fmt.Fprintf(&text, "%.80q is %.80q since %s", check.Key, check.Value, check.TransactionID)
		case check.Rule != "":
			fmt.Fprintf(&text, "a key exists under %.80q", check.Prefix)
		case check.Prefix != "":
			fmt.Fprintf(&text, "no key exists under %.80q", check.Prefix)
		default:
			fmt.Fprintf(&text, "%.80q has no value that you may read", check.Key)
		}
	}
	return text.String()
}

// PrintAuditFailureJSON prints the report of a failed --json command, and returns cause.
func PrintAuditFailureJSON(stdout io.Writer, cause error) error {
	type failure struct {
		*audit.Location
		Message string `json:"message"`
	}
	report := struct {
		OK    bool    `json:"ok"`
		Error failure `json:"error"`
	}{Error: failure{Message: cause.Error()}}
	if checkError, isCheckError := errors.AsType[*audit.CheckError](cause); isCheckError {
		report.Error = failure{Location: &checkError.Location, Message: checkError.Err.Error()}
	}
	return errors.Join(cause, json.NewEncoder(stdout).Encode(report))
}
