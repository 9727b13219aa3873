// Makes ten payments, and waits for the file go-on after five: pay URL
// For each it prints the protocol, the status and whether its connection had been used before.
package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"strings"
	"time"
)

func main() {
	client := http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true}}
	for n := 0; n < 10; n++ {
		for _, err := os.Stat("go-on"); n == 5 && err != nil; _, err = os.Stat("go-on") {
			time.Sleep(50 * time.Millisecond)
		}
		request, _ := http.NewRequest("POST", os.Args[1], strings.NewReader("amount=5"))
		request.Header.Set("Idempotency-Key", fmt.Sprint("go-", n))
		reused := false
		trace := httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { reused = info.Reused }}
		answer, err := client.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), &trace)))
		if err != nil {
			fmt.Println(err)
			continue
		}
		io.Copy(io.Discard, answer.Body)
		fmt.Println(answer.Proto, answer.StatusCode, reused)
	}
}
