# Example Prometheus alerts. alerts.test.yml shows when each one fires.
groups:
  - name: murmuration
    rules:
      - alert: MurmurationDiverged
        expr: murmuration_state{state="diverged"} == 1
        labels: { severity: critical }
        annotations:
          summary: This peer's history is not the world's, and it has stopped delivering. Its log names any equivocators.

      # A peer holds for seconds in many faults that heal by themselves.
      - alert: MurmurationHolding
        expr: murmuration_state{state="holding"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: This peer is cut off or outnumbered. Run `murmuration doctor` beside it.

      - alert: MurmurationWorldHolding
        expr: avg by (job) (murmuration_state{state="holding"}) > 0.5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Most of the watched peers are holding, so the world itself may have stopped.

      # Delivery is promised within 40 rounds, which is 4 s at the default round length.
      - alert: MurmurationLagging
        expr: murmuration_lag_seconds > 4
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: This peer stays behind its links. Check its downlink, CPU and disk.

      - alert: MurmurationGameStuck
        expr: murmuration_game_state{state="desync"} == 1 or murmuration_game_state{state="rules"} == 1 or murmuration_game_state{state="stopped"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: This peer's game gives no outcomes. Run `murmuration doctor` beside it.

      # A `late` gap leaves the world intact, so only `lost` alerts.
      - alert: MurmurationLostGap
        expr: increase(murmuration_gaps_total{reason="lost"}[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: A client asked for history that this peer lacks, and needs a snapshot.
