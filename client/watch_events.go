package client

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
)

// maxEventBytes admits the largest record with every byte escaped.
const maxEventBytes = 40 << 20

// eventScanner parses the server-sent events of a watch.
type eventScanner struct {
	lines *bufio.Scanner
	data  []byte
}

type eventBody struct {
	provenanceBody
	Writes []writeBody `json:"writes"`
}

func newEventScanner(stream io.Reader) *eventScanner {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxEventBytes)
	return &eventScanner{lines: lines}
}

// readEvent returns the next transaction or progress event. An *Error is an
// error event or a malformed one; any other error is the stream's. An event
// counts only once its final empty line has arrived.
func (s *eventScanner) readEvent() (Event, error) {
	eventType := ""
	for s.data = s.data[:0]; len(s.data) <= maxEventBytes && s.lines.Scan(); {
		line := s.lines.Bytes()
		name, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch {
		case string(name) == "event":
			eventType = string(value)
		case string(name) == "data":
			s.data = append(append(s.data, value...), '\n')
		case len(line) > 0:
			// The data repeats the id field.
		case len(s.data) > 0 && (eventType == "" || eventType == "progress" || eventType == "error"):
			event, failure := decodeEvent(eventType, s.data)
			if failure != nil {
				return Event{}, failure
			}
			return event, nil
		default:
			eventType, s.data = "", s.data[:0] // A later release may add event types.
		}
	}
	if len(s.data) > maxEventBytes || errors.Is(s.lines.Err(), bufio.ErrTooLong) {
		return Event{}, newError(ErrInvalidResponse, "an event exceeds %d bytes", maxEventBytes)
	}
	return Event{}, cmp.Or(s.lines.Err(), io.ErrUnexpectedEOF)
}

func decodeEvent(eventType string, data []byte) (Event, *Error) {
	var body struct {
		eventBody
		failureBody
	}
	if failure := decodeBody(data, &body); failure != nil {
		return Event{}, failure
	}
	if eventType == "error" && body.Error.Code != "" {
		return Event{}, body.convertToError()
	}
	if eventType == "error" || body.TransactionID.IsZero() || (eventType == "progress") != (len(body.Writes) == 0) {
		return Event{}, newError(ErrInvalidResponse, "event of type %.32q has the data %.128q", eventType, data)
	}
	event := Event{Provenance: body.convertToProvenance()}
	for index := range body.Writes {
		event.Writes = append(event.Writes, body.Writes[index].convertToWrite(body.Writes[index].Key))
	}
	return event, nil
}
