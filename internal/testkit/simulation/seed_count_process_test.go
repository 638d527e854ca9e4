//go:build process

package simulation

const defaultSeedCount = 200
