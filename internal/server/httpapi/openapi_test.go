package httpapi

import (
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/buildinfo"
	"hubbard.example/ledgerkv/internal/server/service"
)

// routeSummary is what the route table and docs/openapi.yaml both state.
type routeSummary struct {
	queryNames []string
	isPublic   bool
}

// tests/openapi_test.go checks the bodies against a running cluster.
func TestOpenAPIHasExactlyTheServedRoutes(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	require.NoError(t, err)
	require.Equal(t, buildinfo.Version, document.Info.Version)

	documented := map[string]routeSummary{}
	for pattern, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			summary := routeSummary{isPublic: operation.Security != nil && len(*operation.Security) == 0}
			for _, parameter := range slices.Concat(item.Parameters, operation.Parameters) {
				if parameter.Value.In == openapi3.ParameterInQuery {
					summary.queryNames = append(summary.queryNames, parameter.Value.Name)
				}
			}
			slices.Sort(summary.queryNames)
			documented[method+" "+pattern] = summary
		}
	}
	served := map[string]routeSummary{}
	for _, route := range newRoutes(newServerMetrics(&Server{registry: prometheus.NewRegistry()})) {
		served[route.method+" "+route.pattern] = routeSummary{slices.Sorted(slices.Values(route.parameters)), route.operation.Scope == service.ScopePublic}
	}
	require.Equal(t, served, documented)
}
