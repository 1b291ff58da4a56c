# What the correctness fixes cost

`mtca-sim load --dev --rate 4000 --duration 40s --warm-up 10s --accounts 20000` on an otherwise idle 32-core AMD EPYC virtual machine, in
alternating runs. Every order finished within 10 s.

| Commit | Server CPU per certificate | p50 | p99 |
|---|---|---|---|
| 58bd425 | 1,233, 1,105 and 1,110 µs | 0.32 s in each run | 0.49, 0.53 and 0.54 s |
| 27f5649 | 1,284, 1,249 and 1,337 µs | 0.40, 0.40 and 0.41 s | 0.58, 0.63 and 0.59 s |
| 58bd425, second series | 1,209, 1,137 and 1,133 µs | 0.32 s in each run | 0.51, 0.51 and 0.50 s |
| 392ea48, with seal records and the copy of the accounts | 1,275, 1,367 and 1,314 µs | 0.40, 0.42 and 0.41 s | 0.58 s in each run |
| 58bd425, third series, with a contended host in the first pair | 1,453, 1,321 and 1,216 µs | 0.37, 0.33 and 0.32 s | 0.63, 0.50 and 0.50 s |
| 271ff5a | 1,558, 1,486 and 1,347 µs | 0.45, 0.43 and 0.42 s | 0.63, 0.60 and 0.60 s |
| 58bd425, fourth series | 1,256, 1,217 and 1,194 µs | 0.32 s in each run | 0.50, 0.48 and 0.48 s |
| 9263942 | 1,443, 1,354 and 1,383 µs | 0.42 s in each run | 0.60, 0.59 and 0.58 s |

The median CPU time grew by 16% in the first two series and by 12% in the third, most of it in the frontends, and by 14% in the fourth. The fixes were not measured one by one. Each bug's entry states its cost in availability.
