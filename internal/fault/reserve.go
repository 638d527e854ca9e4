package fault

// ReserveAddresses returns count free loopback addresses, which no cluster takes until release is called.
func ReserveAddresses(count int) (addresses []string, release func(), err error) {
	var ports portAllocator
	for range count {
		address, err := ports.reserveAddress()
		if err != nil {
			ports.releaseAll()
			return nil, nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, ports.releaseAll, nil
}
