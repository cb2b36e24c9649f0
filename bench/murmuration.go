package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// murmuration is a world of `murmuration run` processes with the default settings. It has no
// leader, so the founder, through which everyone joined, dies in its place.
type murmuration struct {
	program string
	tokens  []string
	client  http.Client
}

func (m *murmuration) start(nodes *nodes, members int, ledger *ledger) error {
	m.tokens = make([]string, members)
	m.client.Transport = &http.Transport{MaxIdleConnsPerHost: 4096}
	world := nodes.path("world", 0)
	create := exec.Command(m.program, "world", "new", "--out", world)
	// The first version knows no flag --friends.
	create.Env = append(os.Environ(), "MURMURATION_FRIENDS=1")
	if text, err := create.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, text)
	}
	entry := []string{"--found"}
	for member := range members {
		arguments := []string{"run", "--world", world, "--data", nodes.path("data", member),
			"--listen", fmt.Sprint("127.0.0.1:", 7000+member), "--api", fmt.Sprint("127.0.0.1:", 8000+member)}
		// Only UDP is counted: the TCP is the local API, which never leaves a player's machine.
		if err := nodes.start(exec.Command(m.program, append(arguments, entry...)...), "udp"); err != nil {
			return err
		}
		if member == 0 {
			contact, err := m.awaitLive(nodes, 0)
			if err != nil {
				return err
			}
			entry = []string{"--join", contact}
		}
	}
	for member := range members {
		if _, err := m.awaitLive(nodes, member); err != nil {
			return err
		}
		response, err := m.request(member, "GET", "events?after=0", nil)
		if err != nil {
			return err
		}
		go follow(response, member, ledger)
	}
	return nil
}

func (m *murmuration) awaitLive(nodes *nodes, member int) (contact string, err error) {
	var status struct{ State, Contact string }
	err = await("a live peer", func() error {
		token, err := os.ReadFile(filepath.Join(nodes.path("data", member), "api-token"))
		if err != nil {
			return err
		}
		m.tokens[member] = strings.TrimSpace(string(token))
		response, err := m.request(member, "GET", "status", nil)
		if err != nil {
			return err
		}
		defer response.Close()
		if err := json.NewDecoder(response).Decode(&status); err != nil || status.State == "live" {
			return err
		}
		return fmt.Errorf("member %d is %s", member, status.State)
	})
	return status.Contact, err
}

func follow(stream io.ReadCloser, member int, ledger *ledger) {
	defer stream.Close()
	for lines := json.NewDecoder(stream); ; {
		var line struct {
			Type    string
			Payload []byte
		}
		if lines.Decode(&line) != nil {
			return
		}
		if line.Type == "event" {
			ledger.deliver(member, line.Payload)
		}
	}
}

func (m *murmuration) request(member int, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequest(method, fmt.Sprintf("http://127.0.0.1:%d/v1/%s", 8000+member, path), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+m.tokens[member])
	response, err := m.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s %s: %s", method, path, response.Status)
	}
	return response.Body, nil
}

func (m *murmuration) publish(member int, payload []byte) bool {
	response, err := m.request(member, "POST", "events", payload)
	if err != nil {
		return false
	}
	defer response.Close()
	_, err = io.Copy(io.Discard, response)
	return err == nil
}

func (m *murmuration) leader() (int, int, error) { return 0, 0, nil }
