// Package clientcmd has the subcommands that use a running cluster as its client, one per file.
package clientcmd
