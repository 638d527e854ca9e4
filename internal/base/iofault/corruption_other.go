//go:build !linux

package iofault

import "syscall"

var corruptionErrors = []error{syscall.EBADMSG}
