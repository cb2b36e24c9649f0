# 389. Slow heartbeats cost the bound on misses under heavy loss

**How it showed.** By [the derivation](../docs/math.md), 10,000 peers with 12% loss and a tenth of the links dead had a chance of a miss of 10⁻⁷. The promise is 10⁻⁹.

**Cause.** A straggler finds holders by their heartbeats, and those had been slowed to one in four rounds, whatever the loss.

**Fix.** They are slow only while the median neighbour's loss is at most 6%. The derived chance is now 6 × 10⁻¹² (`murmuration plan --peers 10000 --loss 0.12 --dead 0.1`). That is a calculation, not a run.

**Cost.** Above that loss, links that carry no parcels have four times the heartbeats.

**Test.** `the_target_is_met_at_any_loss_up_to_an_eighth`, in the forecast's tests.
