# Run by `scripts/check operating`, with `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - { series: 'murmuration_state{job="w", instance="a", state="holding"}', values: 0 1 0 1 1 1 1 1 1 }
      - { series: 'murmuration_state{job="w", instance="b", state="holding"}', values: 0 0 0 0 0 0 1 1 1 }
      - { series: 'murmuration_state{job="w", instance="c", state="diverged"}', values: 0 0 0 0 0 0 0 0 1 }
      - { series: 'murmuration_lag_seconds{job="w", instance="a"}', values: 0 9 0 5 5 5 5 5 5 }
      - { series: 'murmuration_gaps_total{job="w", instance="a", reason="late"}', values: 0+1x8 }
      - { series: 'murmuration_gaps_total{job="w", instance="b", reason="lost"}', values: 0 0 0 0 0 0 0 0 1 }
      - { series: 'murmuration_game_state{job="w", instance="a", state="rules"}', values: 1 0 0 0 0 0 1 1 1 }
    promql_expr_test:
      # A short hold, a moment of lag and late gaps wake nobody.
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="MurmurationHolding"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="MurmurationDiverged"}', value: 1 }
          - { labels: '{alertname="MurmurationHolding"}', value: 2 }
          - { labels: '{alertname="MurmurationWorldHolding"}', value: 1 }
          - { labels: '{alertname="MurmurationGameStuck"}', value: 1 }
          - { labels: '{alertname="MurmurationLagging"}', value: 1 }
          - { labels: '{alertname="MurmurationLostGap"}', value: 1 }
