package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"

	"hubbard.example/ledgerkv/client"
)

func createClient() *client.Client {
	c, err := client.New(client.Options{
		Endpoints: []string{"http://127.0.0.1:7401", "http://127.0.0.1:7402", "http://127.0.0.1:7403"},
		ClientID:  "gate-17",
	})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func ExampleClient_Commit() {
	c := createClient()
	defer c.Close()
	handoff := client.Transaction{
		Conditions: []client.Condition{client.RequireValue("container/MSCU1234566", []byte("held by A"))},
		Writes: []client.Write{
			{Key: "container/MSCU1234566", Value: []byte("held by B")},
			{Key: "hold/MSCU1234566", Delete: true},
		},
	}
	result, err := c.Commit(context.Background(), handoff)
	for client.GetOutcome(err) == client.OutcomeUnknown && errors.Is(err, client.ErrTimeout) {
		handoff.RequestID = result.RequestID // The same request ID never executes twice.
		result, err = c.Commit(context.Background(), handoff)
	}
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		fmt.Println("A does not hold the container")
	case err != nil:
		fmt.Println(err)
	default:
		fmt.Println("committed", result.TransactionID)
	}
}

func ExampleClient_Update() {
	c := createClient()
	defer c.Close()
	result, err := c.Update(context.Background(), []string{"count"}, func(items map[string]client.Item) ([]client.Write, error) {
		count := 0
		if item, exists := items["count"]; exists {
			var err error
			if count, err = strconv.Atoi(string(item.Value)); err != nil {
				return nil, err
			}
		}
		return []client.Write{{Key: "count", Value: []byte(strconv.Itoa(count + 1))}}, nil
	})
	fmt.Println(result.TransactionID, err)
}

func ExampleClient_ScanAll() {
	c := createClient()
	defer c.Close()
	for item, err := range c.ScanAll(context.Background(), client.ScanOptions{Prefix: "container/"}, client.Session) {
		if err != nil {
			fmt.Println(err)
			return
		}
		fmt.Printf("%q = %q\n", item.Key, item.Value)
	}
}

func ExampleClient_NewStream() {
	c := createClient()
	defer c.Close()
	stream := c.NewStream(context.Background(), func(result client.Result, err error) {
		fmt.Println(result.TransactionID, err)
	})
	var sendErr error
	for index := 0; index < 100_000 && sendErr == nil; index++ {
		write := client.Write{Key: fmt.Sprint("container/", index), Value: []byte("in port")}
		sendErr = stream.Send(client.Transaction{Writes: []client.Write{write}})
	}
	if err := errors.Join(sendErr, stream.Close()); err != nil {
		fmt.Println(err)
	}
}
