package bench

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
)

// pipeDriver connects the terminals of a PlainDriver to handler without sockets, as synctest requires.
type pipeDriver struct {
	Driver
	handler http.Handler
}

type pipeConnection struct {
	*plainConnection
	handler http.Handler
}

func (d pipeDriver) NewConnection(terminalIndex int) (Connection, error) {
	plain, err := d.Driver.NewConnection(terminalIndex)
	if err != nil {
		return nil, err
	}
	connection := pipeConnection{plain.(*plainConnection), d.handler}
	connection.Reconnect(context.Background())
	return connection, nil
}

func (c pipeConnection) Reconnect(context.Context) {
	c.Close()
	var serverSocket net.Conn
	c.socket, serverSocket = net.Pipe()
	c.reader.Reset(c.socket)
	c.writer.Reset(c.socket)
	go servePipe(serverSocket, c.handler)
}

func servePipe(socket net.Conn, handler http.Handler) {
	defer socket.Close()
	for reader := bufio.NewReader(socket); ; {
		request, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		response := recorder.Result()
		response.ContentLength = int64(recorder.Body.Len())
		if response.Write(socket) != nil {
			return
		}
	}
}
