package httpapi

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	keyPattern          = "/v1/kv/{key}"
	transactionsPattern = "/v1/transactions"
)

// route is one method of one path.
type route struct {
	method string
	// pattern is a path. A final {key} matches the rest of the path, and another {name} one segment.
	pattern    string
	parameters []string
	// maxBodyBytes is 0 if the handler does not call readBody.
	maxBodyBytes int
	isWrite      bool
	operation    *service.Operation
	handle       func(*Server, *exchange) *service.Error

	// prefix and suffix are the parts of pattern around its {name}.
	prefix, suffix string
	metrics        *routeMetrics
}

// newRoutes returns the routes. The first pattern that matches a path owns it.
func newRoutes(metrics *serverMetrics) []*route {
	writeParameters := []string{parameterTimeout, parameterWait}
	readParameters := []string{parameterTimeout, parameterConsistency, parameterMinID}
	getParameters := append([]string{parameterAsOf}, readParameters...)
	scanParameters := append([]string{parameterPrefix, parameterStartAfter, parameterEndBefore, parameterReverse, parameterKeysOnly, parameterCountOnly, parameterLimit}, getParameters...)
	historyParameters := append([]string{parameterBefore, parameterLimit}, readParameters...)
	timeoutParameters := []string{parameterTimeout}
	routes := []*route{
		{method: http.MethodPost, pattern: transactionsPattern, parameters: writeParameters, maxBodyBytes: maxTransactionBodyBytes, isWrite: true, operation: service.OperationWrite, handle: (*Server).handleTransaction},
		{method: http.MethodGet, pattern: keyPattern, parameters: getParameters, operation: service.OperationRead, handle: (*Server).handleGet},
		{method: http.MethodPut, pattern: keyPattern, parameters: writeParameters, maxBodyBytes: maxValueBytes, isWrite: true, operation: service.OperationWrite, handle: (*Server).handleKeyWrite},
		{method: http.MethodDelete, pattern: keyPattern, parameters: writeParameters, maxBodyBytes: maxValueBytes, isWrite: true, operation: service.OperationWrite, handle: (*Server).handleKeyWrite},
		{method: http.MethodPost, pattern: keyPattern, parameters: writeParameters, maxBodyBytes: maxAdditionBodyBytes, isWrite: true, operation: service.OperationWrite, handle: (*Server).handleKeyWrite},
		{method: http.MethodGet, pattern: "/v1/kv", parameters: scanParameters, operation: service.OperationRead, handle: (*Server).handleScan},
		{method: http.MethodPost, pattern: "/v1/reads", parameters: getParameters, maxBodyBytes: maxReadBodyBytes, operation: service.OperationRead, handle: (*Server).handleMultiGet},
		{method: http.MethodPost, pattern: streamPattern, parameters: timeoutParameters, isWrite: true, operation: service.OperationWrite, handle: (*Server).handleStream},
		{method: http.MethodPost, pattern: "/v1/imports/search", parameters: timeoutParameters, maxBodyBytes: maxImportSearchBodyBytes, operation: service.OperationSearchImport, handle: (*Server).handleImportSearch},
		{method: http.MethodGet, pattern: "/v1/transactions/{id}", parameters: timeoutParameters, operation: service.OperationInspectCluster, handle: (*Server).handleTransactionStatus},
		{method: http.MethodGet, pattern: "/v1/transactions/{id}/receipt", parameters: timeoutParameters, operation: service.OperationGetReceipt, handle: (*Server).handleReceipt},
		{method: http.MethodGet, pattern: "/v1/history/{key}", parameters: historyParameters, operation: service.OperationReadLedger, handle: (*Server).handleHistory},
		{method: http.MethodGet, pattern: "/v1/history", parameters: append([]string{parameterKey}, historyParameters...), operation: service.OperationReadLedger, handle: (*Server).handleHistoryByQuery},
		{method: http.MethodGet, pattern: "/v1/watch", parameters: []string{parameterPrefix, parameterPartition, parameterAfter, parameterTimeout}, operation: service.OperationReadLedger, handle: (*Server).handleWatch},
		{method: http.MethodGet, pattern: "/v1/checkpoint/consistency", parameters: []string{parameterFrom, parameterTimeout}, operation: service.OperationInspectCluster, handle: (*Server).handleConsistencyProof},
		{method: http.MethodGet, pattern: "/v1/checkpoint", parameters: timeoutParameters, operation: service.OperationInspectCluster, handle: (*Server).handleCheckpoint},
		{method: http.MethodGet, pattern: "/v1/principals", parameters: []string{parameterStartAfter, parameterChangedAfter, parameterLimit, parameterTimeout}, operation: service.OperationManagePrincipals, handle: (*Server).handleListPrincipals},
		{method: http.MethodGet, pattern: "/v1/principals/{name}", parameters: timeoutParameters, operation: service.OperationManagePrincipals, handle: (*Server).handleGetPrincipal},
		{method: http.MethodPut, pattern: "/v1/principals/{name}", parameters: timeoutParameters, maxBodyBytes: maxPrincipalBodyBytes, isWrite: true, operation: service.OperationManagePrincipals, handle: (*Server).handlePutPrincipal},
		{method: http.MethodDelete, pattern: "/v1/principals/{name}", parameters: timeoutParameters, maxBodyBytes: maxPrincipalBodyBytes, isWrite: true, operation: service.OperationManagePrincipals, handle: (*Server).handleRevokePrincipal},
		{method: http.MethodGet, pattern: "/v1/rules", parameters: timeoutParameters, operation: service.OperationReadRules, handle: (*Server).handleGetRules},
		{method: http.MethodPut, pattern: "/v1/rules", parameters: timeoutParameters, maxBodyBytes: maxRulesBodyBytes, isWrite: true, operation: service.OperationChangeRules, handle: (*Server).handlePutRules},
		{method: http.MethodGet, pattern: "/v1/members", parameters: timeoutParameters, operation: service.OperationInspectCluster, handle: (*Server).handleListMembers},
		{method: http.MethodPut, pattern: "/v1/members/{id}", parameters: timeoutParameters, maxBodyBytes: maxMemberBodyBytes, isWrite: true, operation: service.OperationChangeCluster, handle: (*Server).handleAddMember},
		{method: http.MethodDelete, pattern: "/v1/members/{id}", parameters: []string{parameterTimeout, parameterDiskLost}, maxBodyBytes: maxMemberBodyBytes, isWrite: true, operation: service.OperationChangeCluster, handle: (*Server).handleRemoveMember},
		{method: http.MethodPut, pattern: "/v1/leader", parameters: timeoutParameters, maxBodyBytes: maxMemberBodyBytes, isWrite: true, operation: service.OperationChangeCluster, handle: (*Server).handleTransferLeadership},
		{method: http.MethodPut, pattern: "/v1/cluster-version", parameters: timeoutParameters, maxBodyBytes: maxMemberBodyBytes, isWrite: true, operation: service.OperationChangeCluster, handle: (*Server).handleFinalizeUpgrade},
		{method: http.MethodGet, pattern: "/v1/rejoin", parameters: timeoutParameters, operation: service.OperationRejoin, handle: (*Server).handleRejoinPlan},
		{method: http.MethodPut, pattern: "/v1/rejoin", parameters: timeoutParameters, maxBodyBytes: maxMemberBodyBytes, isWrite: true, operation: service.OperationRejoin, handle: (*Server).handleConfirmDisks},
		{method: http.MethodGet, pattern: "/v1/backup", parameters: timeoutParameters, operation: service.OperationBackUp, handle: (*Server).handleBackupPlan},
		{method: http.MethodGet, pattern: "/v1/backup/records", parameters: []string{parameterFrom, parameterTimeout}, operation: service.OperationBackUp, handle: (*Server).handleBackupRecords},
		{method: http.MethodGet, pattern: "/v1/backup/files/{id}", parameters: []string{parameterOffset}, operation: service.OperationBackUp, handle: (*Server).handleBackupFile},
		{method: http.MethodGet, pattern: "/v1/backup/statements/{id}", parameters: timeoutParameters, operation: service.OperationBackUp, handle: (*Server).handleBackupStatement},
		{method: http.MethodPut, pattern: "/v1/backup/completions/{version}", parameters: timeoutParameters, operation: service.OperationBackUp, handle: (*Server).handleBackupCompletion},
		{method: http.MethodGet, pattern: "/v1/profiles/{kind}", parameters: []string{parameterSeconds}, operation: service.OperationProfileNode, handle: (*Server).handleProfile},
		{method: http.MethodGet, pattern: "/v1/usage", parameters: []string{parameterBy, parameterLimit, parameterTimeout}, operation: service.OperationInspectUsage, handle: (*Server).handleUsage},
		{method: http.MethodGet, pattern: "/v1/whoami", operation: service.OperationReadOwnPrincipal, handle: (*Server).handleOwnPrincipal},
		{method: http.MethodGet, pattern: "/v1/status", parameters: []string{parameterRootAt}, operation: service.OperationInspectNode, handle: (*Server).handleStatus},
		{method: http.MethodGet, pattern: "/healthz", operation: service.OperationCheckHealth, handle: (*Server).handleHealth},
		{method: http.MethodGet, pattern: "/readyz", operation: service.OperationCheckHealth, handle: (*Server).handleReadiness},
		{method: http.MethodGet, pattern: "/metrics", operation: service.OperationInspectNode, handle: (*Server).handleMetrics},
	}
	routes = slices.Concat(routes, newSuccessionRoutes(), newRetentionRoutes())
	for _, route := range routes {
		if route.operation == nil {
			panic("route " + route.method + " " + route.pattern + " declares no operation")
		}
		route.prefix, _, _ = strings.Cut(route.pattern, "{")
		_, route.suffix, _ = strings.Cut(route.pattern, "}")
		route.metrics = metrics.newRouteMetrics(route.method + " " + route.pattern)
	}
	return routes
}

// matchPath returns the part of path that the pattern's {name} stands for. Only
// a key can span several segments.
func (r *route) matchPath(path []byte) (argument []byte, matches bool) {
	if len(path) < len(r.prefix) || string(path[:len(r.prefix)]) != r.prefix {
		return nil, false
	}
	argument = path[len(r.prefix):]
	switch r.pattern[len(r.prefix):] {
	case "":
		return nil, len(argument) == 0
	case "{key}":
		return argument, true
	default:
		argument, matches = bytes.CutSuffix(argument, []byte(r.suffix))
		return argument, matches && bytes.IndexByte(argument, '/') < 0
	}
}

// findRoute returns the route of a request and its path argument, still
// percent-encoded. If there is none, it returns the methods that path allows.
func (s *Server) findRoute(method string, path []byte) (match *route, argument []byte, allowedMethods []string) {
	if method == http.MethodHead {
		method = http.MethodGet
	}
	for index, candidate := range s.routes {
		argument, matches := candidate.matchPath(path)
		if !matches {
			continue
		}
		for _, route := range s.routes[index:] {
			if route.pattern == candidate.pattern && route.method == method {
				return route, argument, nil
			}
		}
		return nil, nil, s.listMethods(candidate.pattern)
	}
	return nil, nil, nil
}

func (s *Server) listMethods(pattern string) (methods []string) {
	for _, route := range s.routes {
		if route.pattern == pattern {
			if methods = append(methods, route.method); route.method == http.MethodGet {
				methods = append(methods, http.MethodHead)
			}
		}
	}
	return methods
}
