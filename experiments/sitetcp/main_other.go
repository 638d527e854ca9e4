//go:build !linux

package main

import "log"

func main() {
	log.Fatal("sitetcp needs the network namespaces of Linux")
}
