// Package cmdline has what the subcommands share: flags, input files, output and the errors that select an exit status.
package cmdline
