// Package operatorcmd has the subcommands that create, run, change, back up and restore a cluster.
package operatorcmd
