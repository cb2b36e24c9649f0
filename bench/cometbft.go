package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	rpc "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cometbft/cometbft/types"
)

// cometBFT makes every member a validator. Its application does nothing, so nobody signs or
// checks a transaction. The pause after a block is one of Murmuration's rounds, and not a second.
type cometBFT struct {
	program string
	clients []*rpc.HTTP
}

func (c *cometBFT) start(nodes *nodes, members int, ledger *ledger) error {
	if text, err := exec.Command(c.program, "testnet", "--v", fmt.Sprint(members), "--o", nodes.folder).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, text)
	}
	var peers []string
	for member := range members {
		home := nodes.path("node", member)
		id, err := exec.Command(c.program, "show-node-id", "--home", home).Output()
		if err != nil {
			return err
		}
		link, api := fmt.Sprint("127.0.0.1:", 20000+member), fmt.Sprint("tcp://127.0.0.1:", 21000+member)
		command := exec.Command(c.program, "start", "--home", home, "--proxy_app", "noop", "--log_level", "error",
			"--p2p.laddr", "tcp://"+link, "--rpc.laddr", api, "--p2p.persistent_peers", strings.Join(peers, ","))
		command.Env = append(os.Environ(), "CMT_CONSENSUS_TIMEOUT_COMMIT=100ms",
			fmt.Sprint("CMT_P2P_MAX_NUM_INBOUND_PEERS=", members))
		if err := nodes.start(command, "tcp"); err != nil {
			return err
		}
		client, err := rpc.NewWithTimeout(api, "/websocket", 30)
		if err != nil {
			return err
		}
		peers, c.clients = append(peers, strings.TrimSpace(string(id))+"@"+link), append(c.clients, client)
	}
	for member := range members {
		if err := c.follow(member, ledger); err != nil {
			return err
		}
	}
	return nil
}

// follow waits for a member's first block, and then delivers the later ones for ever.
func (c *cometBFT) follow(member int, ledger *ledger) error {
	if err := await("a node", c.clients[member].Start); err != nil {
		return err
	}
	blocks, err := c.clients[member].Subscribe(context.Background(), "bench", types.EventQueryNewBlock.String(), 1000)
	if err != nil {
		return err
	}
	<-blocks
	go func() {
		for event := range blocks {
			for _, transaction := range event.Data.(types.EventDataNewBlock).Block.Txs {
				ledger.deliver(member, transaction)
			}
		}
	}()
	return nil
}

// publish counts a transaction as accepted once the member's own mempool has it.
func (c *cometBFT) publish(member int, payload []byte) bool {
	reply, err := c.clients[member].BroadcastTxSync(context.Background(), payload)
	return err == nil && reply.Code == 0
}

// leader is any validator, since they propose in turn.
func (c *cometBFT) leader() (int, int, error) { return 0, 0, nil }
