package config

// For the external tests, which import package provision.
const (
	ValidDocument = validDocument
	MaxFileBytes  = maxFileBytes
)

var ParseKnownMembership = parseKnownMembership
