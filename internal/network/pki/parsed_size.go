package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"reflect"
)

const (
	// maxParsedChainBytes holds a chain of ten certificates, or one with 1,000 host names.
	maxParsedChainBytes = 32 << 10
	maxProtocolCount    = 32
)

// CheckClientHello refuses a list of protocols, each of which would keep a string until the connection ends.
func CheckClientHello(hello *tls.ClientHelloInfo) error {
	if len(hello.SupportedProtos) > maxProtocolCount {
		return fmt.Errorf("the ClientHello has %d ALPN protocols, expected at most %d", len(hello.SupportedProtos), maxProtocolCount)
	}
	return nil
}

// checkParsedSize bounds the memory that a connection retains. Two bytes of a certificate can become a url.URL.
func checkParsedSize(presented []*x509.Certificate) error {
	sizeBytes := 0
	for _, certificate := range presented {
		sizeBytes += int(reflect.TypeFor[x509.Certificate]().Size()) + countListBytes(reflect.ValueOf(certificate).Elem())
	}
	if sizeBytes > maxParsedChainBytes {
		return fmt.Errorf("the %d presented certificates take %d bytes when parsed, expected at most %d", len(presented), sizeBytes, maxParsedChainBytes)
	}
	return nil
}

// countListBytes sums the lists in value by reflection, which covers the fields that a later Go release adds. Byte slices are omitted, since they share the encoding.
func countListBytes(value reflect.Value) (sizeBytes int) {
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range value.Fields() {
			sizeBytes += countListBytes(field)
		}
	case reflect.Slice:
		element := value.Type().Elem()
		if element.Kind() == reflect.Uint8 {
			return 0
		}
		if sizeBytes = value.Len() * int(element.Size()); element.Kind() == reflect.Pointer {
			sizeBytes += value.Len() * int(element.Elem().Size())
		}
		for index := range value.Len() {
			sizeBytes += countListBytes(value.Index(index))
		}
	default:
	}
	return sizeBytes
}
