//go:build !process

package simulation

// defaultSeedCount keeps the default tests within minutes on two cores. The build tag process raises it.
const defaultSeedCount = 12
