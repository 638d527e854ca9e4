package httpapi

import (
	"bytes"
	"net/url"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/server/usage"
	"hubbard.example/ledgerkv/internal/server/watch"
	"hubbard.example/ledgerkv/ledger"
)

// The names of the query parameters.
const (
	parameterTimeout     = "timeout"
	parameterWait        = "wait"
	parameterConsistency = "consistency"
	parameterMinID       = "min_transaction_id"
	parameterPrefix      = "prefix"
	parameterStartAfter  = "start_after"
	parameterLimit       = "limit"
	parameterAsOf        = "as_of"
	parameterBefore      = "before"
	parameterAfter       = "after"
	parameterFrom        = "from"

	parameterKey          = "key"
	parameterPartition    = "partition"
	parameterEndBefore    = "end_before"
	parameterReverse      = "reverse"
	parameterKeysOnly     = "keys_only"
	parameterCountOnly    = "count_only"
	parameterChangedAfter = "changed_after"
	parameterBarrier      = "barrier"
	parameterDiskLost     = "disk_lost"
)

// query holds the validated query parameters of a request, or their defaults.
type query struct {
	timeout      time.Duration
	waitAccepted bool
	isDiskLost   bool
	hasBarrier   bool
	consistency  service.Consistency
	hasMinID     bool
	encodedKey   []byte
	prefix       []byte
	startAfter   []byte
	endBefore    []byte
	isReverse    bool
	isKeysOnly   bool
	isCountOnly  bool
	limit        int
	hasLimit     bool
	changedAfter ledger.TransactionID
	metric       usage.Metric
	// filter and afterLedgerID belong to a watch. filter has every prefix.
	filter        watch.Filter
	afterLedgerID string
	// boundID is as_of, before or after; no route accepts two of them.
	boundID *ledger.TransactionID
	// boundTime and minTime, unless zero, stand for boundID and consistency.MinID until resolveTimes.
	boundTime, minTime time.Time
	fromVersion        ledger.Version
	offsetBytes        int64
	profileDuration    time.Duration
	// rootVersion is 0 for the committed version.
	hasRootAt   bool
	rootVersion ledger.Version
}

// parseQuery accepts each of allowedNames at most once, apart from the prefix of a watch. The result may alias text.
func parseQuery(text []byte, allowedNames []string) (query, *service.Error) {
	parsed := query{timeout: defaultTimeout, limit: defaultScanLimit}
	var seenNames fieldSet
	for pair := range bytes.SplitSeq(text, []byte("&")) {
		if len(pair) == 0 {
			continue
		}
		name, value, _ := bytes.Cut(pair, []byte("="))
		nameIndex := findName(allowedNames, name)
		if nameIndex < 0 {
			return parsed, service.NewError(service.CodeInvalidRequest, "unknown query parameter %.40q, this endpoint accepts %v", name, allowedNames)
		}
		isWatchPrefix := allowedNames[nameIndex] == parameterPrefix && slices.Contains(allowedNames, parameterPartition)
		if seenNames.hasField(nameIndex) && !isWatchPrefix {
			return parsed, service.NewError(service.CodeInvalidRequest, "duplicate query parameter %.40q", name)
		}
		seenNames |= 1 << nameIndex
		if failure := parsed.setParameter(allowedNames[nameIndex], value); failure != nil {
			return parsed, failure.AddPrefix("query parameter " + allowedNames[nameIndex])
		}
		if isWatchPrefix {
			if len(parsed.filter.Prefixes) == watch.MaxPrefixCount {
				return parsed, service.NewError(service.CodeTooLarge, "query parameter prefix: occurs more than %d times, which is the limit", watch.MaxPrefixCount)
			}
			parsed.filter.Prefixes = append(parsed.filter.Prefixes, parsed.prefix)
		}
	}
	if parsed.consistency.Session != parsed.hasMinID {
		return parsed, service.NewError(service.CodeInvalidRequest, "query parameters consistency=session and min_transaction_id must be given together")
	}
	if parsed.boundID != nil && slices.Contains(allowedNames, parameterAsOf) {
		return parsed, parsed.checkAsOf()
	}
	return parsed, nil
}

func (q *query) checkAsOf() *service.Error {
	switch {
	case q.hasMinID:
		return service.NewError(service.CodeInvalidRequest, "query parameter as_of selects the version, and excludes consistency=session")
	case !utf8.Valid(q.startAfter):
		// The response may repeat it as next_start_after.
		return service.NewError(service.CodeInvalidRequest, "query parameter start_after is %.40q, and must be valid UTF-8 with as_of", q.startAfter)
	}
	return nil
}

func (q *query) setParameter(name string, encodedValue []byte) *service.Error {
	value, failure := decodePercent(encodedValue, url.QueryUnescape)
	if failure != nil {
		return failure
	}
	switch name {
	case parameterTimeout:
		q.timeout, failure = parseTimeout(value)
	case parameterWait:
		q.waitAccepted, failure = parseChoice(value, "committed", "accepted")
	case parameterBarrier:
		q.hasBarrier, failure = parseChoice(value, "false", "true")
	case parameterDiskLost:
		q.isDiskLost, failure = parseChoice(value, "false", "true")
	case parameterConsistency:
		q.consistency.Session, failure = parseChoice(value, "linearizable", "session")
	case parameterMinID:
		q.hasMinID = true
		q.consistency.MinID, q.minTime, failure = parseIDOrTime(value)
	case parameterKey:
		q.encodedKey = encodedValue
	case parameterPrefix:
		q.prefix, failure = value, service.CheckPrefix(value)
	case parameterStartAfter:
		q.startAfter, failure = value, service.CheckSize(value, transaction.MaxKeyBytes)
	case parameterEndBefore:
		q.endBefore, failure = value, service.CheckSize(value, transaction.MaxKeyBytes)
	case parameterReverse:
		q.isReverse, failure = parseChoice(value, "false", "true")
	case parameterKeysOnly:
		q.isKeysOnly, failure = parseChoice(value, "false", "true")
	case parameterCountOnly:
		q.isCountOnly, failure = parseChoice(value, "false", "true")
	case parameterRootAt:
		q.hasRootAt = true
		q.rootVersion, failure = parseRootAt(value)
	case parameterBy:
		q.metric, failure = parseMetric(value)
	case parameterPartition:
		q.filter.Partition, failure = parsePartition(value)
	case parameterAsOf, parameterBefore, parameterAfter:
		if name == parameterAfter && bytes.ContainsRune(value, '@') {
			return q.setCursor(value)
		}
		q.boundID = new(ledger.TransactionID)
		*q.boundID, q.boundTime, failure = parseIDOrTime(value)
		if name == parameterBefore && !q.boundTime.IsZero() {
			q.boundTime = q.boundTime.Add(-time.Nanosecond)
		}
	case parameterChangedAfter:
		q.changedAfter, failure = parseTransactionID(value)
	case parameterFrom:
		q.fromVersion, failure = parseTreeSize(value)
	case parameterOffset:
		q.offsetBytes, failure = parseOffset(value)
	case parameterSeconds:
		q.profileDuration, failure = parseProfileDuration(value)
	case parameterLimit:
		q.hasLimit = len(value) > 0
		q.limit, failure = parseLimit(value)
	}
	return failure
}

func parseTimeout(text []byte) (time.Duration, *service.Error) {
	timeout, err := time.ParseDuration(string(text))
	if err != nil || timeout <= 0 {
		return 0, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected a positive duration such as 2s or 300ms", text)
	}
	return min(timeout, maxTimeout), nil
}

func parseLimit(text []byte) (int, *service.Error) {
	if len(text) == 0 {
		return defaultScanLimit, nil
	}
	limit, err := strconv.Atoi(string(text))
	if err != nil || limit < 1 || limit > service.MaxItemCount {
		return 0, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected an integer from 1 to %d", text, service.MaxItemCount)
	}
	return limit, nil
}

// parseChoice reports whether text is trueName.
func parseChoice(text []byte, falseName, trueName string) (bool, *service.Error) {
	if string(text) != falseName && string(text) != trueName {
		return false, service.NewError(service.CodeInvalidRequest, ": is %.40q, expected %s or %s", text, falseName, trueName)
	}
	return string(text) == trueName, nil
}

// decodePercent applies unescape, unless text has nothing to decode.
func decodePercent(text []byte, unescape func(string) (string, error)) ([]byte, *service.Error) {
	if bytes.IndexByte(text, '%') < 0 && bytes.IndexByte(text, '+') < 0 {
		return text, nil
	}
	decoded, err := unescape(string(text))
	if err != nil {
		return nil, service.NewError(service.CodeInvalidRequest, ": %v; a literal %% is written %%25", err)
	}
	return []byte(decoded), nil
}

// findName returns the index of name in names, or -1.
func findName(names []string, name []byte) int {
	return slices.IndexFunc(names, func(candidate string) bool { return candidate == string(name) })
}
