# Accuracy on unseen seeds: every run

The current figures are [at the end](#release-040-beside-030-and-020). The first runs are of commit 9f5691b, after the model's tuning ended, on a shared 32-core AMD EPYC. No run was
dropped or repeated for a better score. [docs/accuracy.md](../docs/accuracy.md) has the method and the
summary. Bold is a miss, with the adjusted Rand index held to a flat 0.95. *Right* counts the true
patterns that have a partner at 80% recall and precision.

## What the runs showed

**A handful of rows can decide the RMSE.** `uneven` had the right patterns and 8.6 times the central
error. Five more worlds missed too, so all six were learned again and their rows were divided by
whether the map offered the vessel's own pattern there (seed 301, 300 craft, about 28,000 rows):

| Kind | RMSE, m/s | Rows without their pattern | RMSE of the rest | Central, on all rows |
|---|---|---|---|---|
| `uneven` | 0.422 | 37 | 0.058 | 0.049 |
| `harbour` | 0.265 | 32 | 0.123 | 0.134 |
| `rare` | 0.123 | 4 | 0.066 | 0.074 |
| `fields` | 0.194 | 31 | 0.154 | 0.127 |
| `clutter` | 0.106 | 8 | 0.075 | 0.070 |
| `noisy` | 0.177 | 62 | 0.176 | 0.117 |

So, but for `noisy`, the fit is good and the fault is in where a pattern is offered. The central GP is
told the label and answers everywhere. These stay misses: the rule was fixed before the runs, and an
operator at such a spot does get another pattern's velocity. The last two columns are not on quite the
same rows, which favours the map. A wider reach for thin patterns is the thing to try next.

**An hour is not always better.** At 30 craft, 15 of 21 kinds met every target at five minutes and 12
at an hour. The central error fell in every kind; the map's rose in `narrow` and `clutter`.

**Processors agree.** Twenty replicas of 300 craft (`uneven` and `rare`, every 30 s) gave byte-identical
pattern lists under the default, Prescott and Nehalem BLAS kernels, the last two with numpy's and the C
library's SIMD code turned off.

**Cost.** At 300 craft, with the yardstick, a world takes 1 to 5 core-minutes for five minutes of
traffic, and 28 to 42 for an hour.

**Not run:** an hour through real craft; an hour at 300 craft for 21 kinds; 21 kinds through real craft,
a real partition among them; New York through real craft; listing time at more than one craft.

## 300 craft, 5 minutes, seed 301

`wakemap score --seed 301`.

| Kind | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Central, m/s | ARI per row (ideal) | none | Born, s | Ids lost |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `lanes` | 12, 12, 12 | 1.000 (1.000) | 0.066 | 1.07 | 0.965 | 0.999 | 0.061 | 1.000 (1.000) | 0.000 |  | 0 |
| `fields` | 12, 12, 12 | 0.995 (0.999) | 0.194 | **1.52** | 0.958 | 0.986 | 0.127 | 0.995 (0.997) | 0.000 |  | 0 |
| `fields4` | 4, 4, 4 | 1.000 (1.000) | 0.052 | 0.97 | 0.966 | 0.997 | 0.054 | 1.000 (1.000) | 0.000 |  | 0 |
| `fields12` | 12, 12, 12 | 0.996 (0.998) | 0.154 | 1.26 | 0.957 | 0.984 | 0.123 | 0.991 (0.995) | 0.000 |  | 0 |
| `narrow` | 7, 7, 7 | 1.000 (1.000) | 0.096 | 1.46 | 0.970 | 1.000 | 0.066 | 1.000 (1.000) | 0.000 |  | 0 |
| `hub` | 12, 12, 12 | 0.987 (1.000) | 0.078 | 1.11 | 0.964 | 0.993 | 0.070 | 0.985 (0.997) | 0.000 |  | 0 |
| `forks` | **9, 8, 9** | **0.614** (0.704) | 0.173 | 1.29 | 0.964 | 0.980 | 0.134 | 0.648 (0.683) | 0.000 |  | 0 |
| `opposed` | 9, 9, 9 | 1.000 (1.000) | 0.074 | 0.88 | 0.969 | 0.999 | 0.084 | 1.000 (1.000) | 0.000 |  | 0 |
| `overtaking` | 8, 8, 8 | 1.000 (1.000) | 0.087 | 1.10 | 0.966 | 0.998 | 0.079 | 1.000 (1.000) | 0.000 |  | 0 |
| `mixed` | 11, 11, 11 | 0.999 (0.999) | 0.097 | 1.09 | 0.951 | 0.994 | 0.089 | 0.995 (0.995) | 0.000 |  | 0 |
| `rare` | 8, 8, 8 | 1.000 (1.000) | 0.123 | **1.65** | 0.956 | 0.997 | 0.074 | 1.000 (1.000) | 0.000 |  | 0 |
| `uneven` | 5, 5, 5 | 1.000 (1.000) | 0.422 | **8.61** | 0.954 | 0.999 | 0.049 | 0.998 (1.000) | 0.000 |  | 0 |
| `spread` | 6, 6, 6 | 0.984 (0.998) | 0.159 | 1.00 | 0.951 | 0.986 | 0.159 | 0.987 (0.993) | 0.000 |  | 2 |
| `many` | 19, 19, 19 | 0.998 (0.999) | 0.111 | 1.08 | 0.954 | 0.996 | 0.102 | 0.997 (0.997) | 0.000 |  | 0 |
| `birth` | 7, 7, 7 | 1.000 (1.000) | 0.081 | 0.92 | 0.971 | 0.996 | 0.088 | 1.000 (1.000) | 0.000 | 2 | 0 |
| `gradual` | 6, 6, 6 | 0.997 (0.997) | 0.084 | 0.98 | 0.957 | 0.990 | 0.086 | 0.997 (0.997) | 0.000 | 1 | 0 |
| `partition` | 9, 9, 9 | 0.999 (1.000) | 0.115 | 1.32 | 0.955 | 1.000 | 0.087 | 0.999 (0.999) | 0.000 | 1 | 0 |
| `noisy` | 8, 8, 8 | 0.976 (0.998) | 0.177 | **1.52** | 0.956 | 0.945 | 0.117 | 0.974 (0.997) | 0.000 |  | 0 |
| `slow` | 8, 8, 8 | 1.000 (1.000) | 0.102 | 1.46 | 0.956 | 0.995 | 0.070 | 1.000 (1.000) | 0.000 |  | 0 |
| `untracked` | 6, 6, 6 | 1.000 (0.999) | 0.107 | 1.27 | 0.960 | 0.985 | 0.085 | 0.999 (0.998) | 0.000 |  | 0 |
| `clutter` | 7, 7, 7 | 0.998 (0.999) | 0.106 | **1.51** | 0.963 | 0.997 | 0.070 | 0.998 (0.999) | 0.000 |  | 0 |
| `ragged` | 7, 7, 7 | 0.999 (0.999) | 0.071 | 0.96 | 0.954 | 0.991 | 0.074 | 0.999 (0.999) | 0.000 |  | 0 |
| `harbour` | 10, 10, 10 | 0.999 (1.000) | 0.265 | **1.98** | 0.971 | 0.972 | 0.134 | 0.997 (1.000) | 0.000 | 4 | 0 |

## 300 craft, 5 minutes, seed 303

`wakemap score --seed 303`.

| Kind | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Central, m/s | ARI per row (ideal) | none | Born, s | Ids lost |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `lanes` | 8, 8, 8 | 1.000 (1.000) | 0.064 | 0.84 | 0.951 | 0.999 | 0.077 | 0.999 (1.000) | 0.000 |  | 0 |
| `fields` | 7, 7, 7 | 1.000 (1.000) | 0.077 | 0.97 | 0.967 | 0.993 | 0.079 | 0.999 (0.999) | 0.000 |  | 0 |
| `fields4` | 4, 4, 4 | 1.000 (1.000) | 0.080 | 1.00 | 0.966 | 0.999 | 0.080 | 1.000 (1.000) | 0.000 |  | 0 |
| `fields12` | 12, 12, 12 | 0.998 (1.000) | 0.175 | 1.15 | 0.958 | 0.993 | 0.152 | 0.997 (0.999) | 0.000 |  | 0 |
| `narrow` | 7, 7, 7 | 1.000 (1.000) | 0.057 | 0.85 | 0.951 | 1.000 | 0.067 | 1.000 (1.000) | 0.000 |  | 0 |
| `hub` | 12, 12, 12 | 0.993 (0.996) | 0.110 | 1.34 | 0.958 | 0.994 | 0.082 | 0.990 (0.995) | 0.000 |  | 0 |
| `forks` | 9, 9, 9 | **0.706** (0.692) | 0.111 | **1.53** | 0.958 | 0.998 | 0.073 | 0.706 (0.688) | 0.000 |  | 0 |
| `opposed` | 9, 9, 9 | 0.979 (0.999) | 0.060 | 0.98 | 0.964 | 0.997 | 0.062 | 0.981 (0.999) | 0.000 |  | 0 |
| `overtaking` | 7, 7, 7 | 0.988 (0.999) | 0.071 | 1.16 | 0.955 | 0.995 | 0.061 | 0.985 (0.993) | 0.000 |  | 0 |
| `mixed` | 9, 9, 9 | 0.987 (0.994) | 0.079 | 0.91 | 0.954 | 0.998 | 0.087 | 0.986 (0.992) | 0.000 |  | 0 |
| `rare` | **9, 9, 10** | 0.996 (0.999) | 0.161 | **2.56** | 0.946 | 0.986 | 0.063 | 0.996 (0.998) | 0.000 |  | 0 |
| `uneven` | 8, 8, 8 | 0.985 (0.990) | 0.386 | **5.50** | 0.954 | 0.998 | 0.070 | 0.983 (0.988) | 0.000 |  | 0 |
| `spread` | 4, 4, 4 | 1.000 (1.000) | 0.077 | 0.67 | 0.959 | 1.000 | 0.115 | 0.998 (0.998) | 0.000 |  | 0 |
| `many` | **24, 22, 25** | 0.964 (0.996) | 0.133 | 1.35 | 0.959 | 0.975 | 0.098 | 0.963 (0.993) | 0.000 |  | 0 |
| `birth` | 7, 7, 7 | 1.000 (1.000) | 0.056 | 0.80 | 0.968 | 1.000 | 0.070 | 1.000 (1.000) | 0.000 | 2 | 0 |
| `gradual` | 6, 6, 6 | 1.000 (1.000) | 0.107 | 1.17 | 0.959 | 0.979 | 0.092 | 1.000 (0.999) | 0.000 |  | 0 |
| `partition` | 9, 9, 9 | 0.996 (1.000) | 0.086 | 0.92 | 0.957 | 0.999 | 0.093 | 0.995 (1.000) | 0.000 | 1 | 0 |
| `noisy` | **8, 7, 8** | **0.889** (0.994) | 0.152 | 1.45 | 0.950 | 0.944 | 0.104 | 0.879 (0.984) | 0.000 |  | 0 |
| `slow` | 6, 6, 6 | 0.996 (0.999) | 0.076 | 1.05 | 0.954 | 0.997 | 0.072 | 0.994 (0.996) | 0.000 |  | 0 |
| `untracked` | 11, 11, 11 | 0.993 (0.999) | 0.096 | 1.02 | 0.959 | 0.997 | 0.094 | 0.994 (0.995) | 0.000 |  | 0 |
| `clutter` | 7, 7, 7 | 1.000 (1.000) | 0.082 | 0.96 | 0.957 | 0.987 | 0.085 | 0.999 (1.000) | 0.000 |  | 0 |
| `ragged` | 6, 6, 6 | 0.992 (0.995) | 0.101 | 1.16 | 0.956 | 0.989 | 0.088 | 0.991 (0.993) | 0.000 |  | 0 |
| `harbour` | 8, 8, 8 | 1.000 (1.000) | 0.129 | 0.68 | 0.979 | 0.982 | 0.189 | 0.999 (1.000) | 0.000 | 6 | 0 |

## 75 craft, 5 minutes, seed 302

`wakemap score --seed 302 --craft 75`.

| Kind | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Central, m/s | ARI per row (ideal) | none | Born, s | Ids lost |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `lanes` | 8, 8, 8 | 1.000 (1.000) | 0.061 | 0.85 | 0.965 | 1.000 | 0.071 | 0.999 (0.999) | 0.000 |  | 0 |
| `fields` | 6, 6, 6 | 1.000 (1.000) | 0.119 | 1.14 | 0.970 | 0.991 | 0.104 | 1.000 (1.000) | 0.000 |  | 0 |
| `fields4` | 4, 4, 4 | 1.000 (1.000) | 0.055 | 0.79 | 0.956 | 1.000 | 0.069 | 1.000 (1.000) | 0.000 |  | 0 |
| `fields12` | 12, 12, 12 | 0.990 (1.000) | 0.173 | 1.39 | 0.973 | 0.987 | 0.125 | 0.987 (0.997) | 0.000 |  | 0 |
| `narrow` | 10, 10, 10 | 0.998 (1.000) | 0.125 | 0.98 | 0.972 | 1.000 | 0.128 | 0.994 (0.998) | 0.000 |  | 0 |
| `hub` | 12, 12, 12 | 0.998 (0.998) | 0.102 | 0.84 | 0.973 | 0.999 | 0.121 | 0.995 (0.993) | 0.000 |  | 0 |
| `forks` | 9, 9, 9 | **0.698** (0.712) | 0.177 | **2.27** | 0.963 | 0.988 | 0.078 | 0.696 (0.705) | 0.000 |  | 0 |
| `opposed` | 12, 12, 12 | 1.000 (1.000) | 0.084 | 0.78 | 0.967 | 0.995 | 0.108 | 1.000 (1.000) | 0.000 |  | 0 |
| `overtaking` | 12, 12, 12 | 1.000 (1.000) | 0.098 | 1.02 | 0.947 | 0.992 | 0.096 | 0.997 (0.998) | 0.000 |  | 0 |
| `mixed` | 7, 7, 7 | 1.000 (1.000) | 0.086 | 1.09 | 0.955 | 0.998 | 0.079 | 1.000 (1.000) | 0.000 |  | 0 |
| `rare` | 7, 7, 7 | 1.000 (1.000) | 0.134 | 1.17 | 0.967 | 1.000 | 0.115 | 1.000 (1.000) | 0.000 |  | 0 |
| `uneven` | 8, 8, 8 | 1.000 (1.000) | 0.075 | 1.01 | 0.954 | 1.000 | 0.074 | 1.000 (1.000) | 0.000 |  | 0 |
| `spread` | 9, 9, 9 | 0.999 (0.999) | 0.175 | 1.25 | 0.949 | 0.996 | 0.140 | 0.998 (1.000) | 0.000 |  | 1 |
| `many` | 23, 23, 23 | 0.994 (0.998) | 0.134 | 1.02 | 0.955 | 0.994 | 0.131 | 0.993 (0.997) | 0.000 |  | 0 |
| `birth` | 10, 10, 10 | 0.999 (1.000) | 0.125 | 1.09 | 0.967 | 0.998 | 0.115 | 0.999 (0.999) | 0.000 | 2 | 0 |
| `gradual` | **9, 8, 10** | **0.838** (0.990) | 0.352 | **3.50** | 0.965 | 0.948 | 0.100 | 0.843 (0.984) | 0.000 | 0 | 0 |
| `partition` | 9, 9, 9 | 0.999 (0.999) | 0.097 | 0.91 | 0.955 | 1.000 | 0.106 | 0.997 (0.998) | 0.000 | 1 | 0 |
| `noisy` | 10, 10, 10 | 0.976 (0.993) | 0.187 | **1.59** | 0.957 | 0.933 | 0.117 | 0.971 (0.985) | 0.000 |  | 0 |
| `slow` | **11, 10, 11** | **0.936** (0.998) | 0.141 | 1.49 | 0.948 | 0.985 | 0.095 | 0.935 (0.996) | 0.000 |  | 0 |
| `untracked` | 8, 8, 8 | 0.999 (1.000) | 0.101 | 0.94 | 0.958 | 0.997 | 0.108 | 0.999 (0.999) | 0.000 |  | 0 |
| `clutter` | 4, 4, 4 | 0.999 (1.000) | 0.082 | 1.01 | 0.955 | 1.000 | 0.081 | 0.999 (1.000) | 0.000 |  | 0 |
| `ragged` | 7, 7, 7 | 1.000 (1.000) | 0.089 | 1.23 | 0.952 | 0.998 | 0.073 | 0.999 (0.999) | 0.000 |  | 0 |
| `harbour` | 11, 11, 11 | 0.998 (1.000) | 0.203 | 1.11 | 0.952 | 0.984 | 0.183 | 0.996 (0.999) | 0.000 | 7 | 0 |

## 300 craft, an hour, seed 301: `lanes`, `fields12`

`wakemap score KIND --seed 301 --seconds 3600`.

| Kind | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Central, m/s | ARI per row (ideal) | none | Born, s | Ids lost |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `lanes` | 12, 12, 12 | 1.000 (1.000) | 0.047 | 1.32 | 0.963 | 0.998 | 0.036 | 1.000 (1.000) | 0.000 |  | 0 |
| `fields12` | 12, 12, 12 | 0.999 (1.000) | 0.077 | 1.03 | 0.951 | 0.987 | 0.075 | 0.995 (0.996) | 0.000 |  | 0 |

## 30 craft, 5 minutes, seed 301: the other kinds

`wakemap score KIND --seed 301 --craft 30 --seconds 300 --seconds 3600`.

| Kind | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Central, m/s | ARI per row (ideal) | none | Born, s | Ids lost |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `fields` | 12, 12, 12 | 0.996 (0.998) | 0.235 | 1.30 | 0.956 | 0.997 | 0.180 | 0.996 (0.998) | 0.000 |  | 0 |
| `fields4` | 4, 4, 4 | 1.000 (1.000) | 0.057 | 0.94 | 0.967 | 1.000 | 0.060 | 1.000 (1.000) | 0.000 |  | 0 |
| `narrow` | 8, 8, 8 | 1.000 (1.000) | 0.111 | 0.91 | 0.963 | 0.998 | 0.122 | 1.000 (1.000) | 0.000 |  | 0 |
| `hub` | 12, 12, 12 | 0.999 (1.000) | 0.102 | 0.81 | 0.969 | 0.994 | 0.126 | 0.991 (0.994) | 0.000 |  | 0 |
| `forks` | 9, 9, 9 | **0.648** (0.706) | 0.203 | **1.65** | 0.953 | 0.964 | 0.123 | 0.650 (0.692) | 0.000 |  | 0 |
| `opposed` | 7, 7, 7 | 1.000 (1.000) | 0.078 | 1.00 | 0.969 | 0.995 | 0.078 | 1.000 (1.000) | 0.000 |  | 0 |
| `overtaking` | 8, 8, 8 | 1.000 (1.000) | 0.115 | 1.14 | 0.971 | 0.995 | 0.101 | 1.000 (1.000) | 0.000 |  | 0 |
| `mixed` | 11, 11, 11 | 0.999 (0.998) | 0.141 | 1.18 | 0.949 | 0.999 | 0.119 | 0.996 (0.996) | 0.000 |  | 0 |
| `rare` | 8, 8, 8 | 0.997 (1.000) | 0.288 | 1.49 | 0.961 | 0.990 | 0.194 | 0.999 (1.000) | 0.000 |  | 0 |
| `uneven` | 5, 5, 5 | 1.000 (1.000) | 0.365 | **5.99** | 0.946 | 0.999 | 0.061 | 0.999 (1.000) | 0.000 |  | 0 |
| `spread` | 6, 6, 6 | 1.000 (1.000) | 0.175 | 0.71 | 0.959 | 0.995 | 0.245 | 0.999 (0.999) | 0.000 |  | 0 |
| `many` | **18, 16, 20** | **0.929** (0.998) | 0.284 | **2.15** | 0.959 | 0.946 | 0.132 | 0.930 (0.991) | 0.000 |  | 0 |
| `birth` | 7, 7, 7 | 1.000 (1.000) | 0.085 | 1.01 | 0.968 | 0.997 | 0.084 | 1.000 (1.000) | 0.000 | 2 | 0 |
| `gradual` | 8, 8, 8 | 0.999 (0.999) | 0.112 | 1.11 | 0.952 | 0.990 | 0.101 | 0.999 (0.999) | 0.000 | 1 | 0 |
| `partition` | 9, 9, 9 | 0.953 (0.998) | 0.126 | 0.93 | 0.956 | 0.984 | 0.136 | 0.959 (0.995) | 0.000 | 1 | 0 |
| `noisy` | 10, 10, 10 | 0.958 (0.990) | 0.197 | **1.53** | 0.953 | 0.984 | 0.129 | 0.956 (0.977) | 0.000 |  | 0 |
| `slow` | 6, 6, 6 | 1.000 (1.000) | 0.139 | 1.44 | 0.954 | 0.991 | 0.096 | 1.000 (1.000) | 0.000 |  | 0 |
| `untracked` | 8, 8, 8 | 0.999 (0.999) | 0.341 | **4.32** | 0.951 | 0.981 | 0.079 | 0.998 (0.999) | 0.000 |  | 0 |
| `clutter` | 7, 7, 7 | 0.998 (0.996) | 0.110 | 1.27 | 0.968 | 1.000 | 0.086 | 0.995 (0.994) | 0.000 |  | 0 |
| `ragged` | 7, 7, 7 | 0.999 (0.999) | 0.097 | 1.08 | 0.954 | 0.999 | 0.090 | 0.998 (0.999) | 0.000 |  | 0 |
| `harbour` | **14, 13, 15** | 0.952 (1.000) | 0.395 | **1.92** | 0.970 | 0.927 | 0.205 | 0.970 (1.000) | 0.000 | **20** | 0 |

## 30 craft, an hour, seed 301: the other kinds

`wakemap score KIND --seed 301 --craft 30 --seconds 300 --seconds 3600`.

| Kind | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Central, m/s | ARI per row (ideal) | none | Born, s | Ids lost |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `fields` | 12, 12, 12 | 0.999 (0.999) | 0.100 | 1.11 | 0.949 | 0.997 | 0.091 | 0.998 (0.998) | 0.000 |  | 0 |
| `fields4` | 4, 4, 4 | 1.000 (1.000) | 0.030 | 0.93 | 0.966 | 1.000 | 0.032 | 1.000 (1.000) | 0.000 |  | 0 |
| `narrow` | **9, 7, 8** | 0.973 (1.000) | 0.283 | **3.86** | 0.928 | 0.912 | 0.073 | 0.986 (1.000) | 0.000 |  | 0 |
| `hub` | 12, 12, 12 | 1.000 (1.000) | 0.077 | 0.97 | 0.964 | 0.972 | 0.079 | 0.994 (0.994) | 0.000 |  | 0 |
| `forks` | 9, 9, 9 | **0.677** (0.708) | 0.132 | **1.73** | 0.953 | 0.959 | 0.076 | 0.677 (0.692) | 0.000 |  | 0 |
| `opposed` | 7, 7, 7 | 1.000 (1.000) | 0.052 | 1.39 | 0.965 | 0.999 | 0.038 | 1.000 (1.000) | 0.000 |  | 0 |
| `overtaking` | 8, 8, 8 | 1.000 (1.000) | 0.097 | **1.58** | 0.967 | 0.997 | 0.061 | 1.000 (1.000) | 0.000 |  | 0 |
| `mixed` | 11, 11, 11 | 0.998 (0.998) | 0.107 | 1.40 | 0.945 | 0.998 | 0.077 | 0.997 (0.997) | 0.000 |  | 0 |
| `rare` | 8, 8, 8 | 0.997 (1.000) | 0.127 | 0.97 | 0.961 | 0.920 | 0.130 | 0.999 (1.000) | 0.000 |  | 0 |
| `uneven` | 5, 5, 5 | 1.000 (1.000) | 0.049 | 1.48 | 0.942 | 0.993 | 0.033 | 1.000 (1.000) | 0.000 |  | 0 |
| `spread` | **8, 6, 6** | 0.963 (1.000) | 0.164 | 1.08 | 0.948 | 0.997 | 0.152 | 0.962 (0.999) | 0.000 |  | 0 |
| `many` | **19, 18, 20** | 0.963 (0.997) | 0.196 | **2.04** | 0.952 | 0.927 | 0.096 | 0.961 (0.992) | 0.000 |  | 0 |
| `birth` | 7, 7, 7 | 1.000 (1.000) | 0.056 | 1.20 | 0.964 | 0.996 | 0.047 | 1.000 (1.000) | 0.000 | 2 | 0 |
| `gradual` | 8, 8, 8 | 0.999 (0.999) | 0.080 | 1.40 | 0.950 | 0.992 | 0.057 | 0.999 (0.999) | 0.000 | 1 | 0 |
| `partition` | 9, 9, 9 | 0.998 (0.999) | 0.081 | 1.06 | 0.954 | 0.993 | 0.076 | 0.997 (0.997) | 0.000 | 1 | 0 |
| `noisy` | 10, 10, 10 | 0.960 (0.991) | 0.155 | **1.78** | 0.947 | 0.921 | 0.087 | 0.958 (0.980) | 0.000 |  | 0 |
| `slow` | 6, 6, 6 | 1.000 (1.000) | 0.079 | 1.19 | 0.950 | 0.997 | 0.066 | 1.000 (1.000) | 0.000 |  | 0 |
| `untracked` | 8, 8, 8 | 1.000 (1.000) | 0.070 | **1.63** | 0.952 | 0.986 | 0.043 | 0.999 (0.999) | 0.000 |  | 0 |
| `clutter` | 7, 7, 7 | 1.000 (1.000) | 0.128 | **2.96** | 0.970 | 1.000 | 0.043 | 0.995 (0.996) | 0.000 |  | 0 |
| `ragged` | 7, 7, 7 | 0.999 (0.999) | 0.058 | 1.18 | 0.953 | 0.992 | 0.049 | 0.999 (0.999) | 0.000 |  | 0 |
| `harbour` | **13, 11, 15** | **0.922** (0.999) | 0.239 | **1.62** | 0.972 | **0.814** | 0.148 | 0.946 (0.999) | 0.000 | **20** | 0 |

## 300 real craft, 5 minutes, seed 301: `fields12`, `birth`

`wakemap score KIND --seed 301 --craft 300 --fleet --no-central`, with `--real-time` for `birth`. The central figure is that of the same world above.

| Kind | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Central, m/s | ARI per row (ideal) | none | Born, s | Ids lost |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `fields12` | 12, 12, 12 | 0.996 (0.998) | 0.154 | 1.26 | 0.957 | 0.984 | 0.123 | 0.991 (0.995) | 0.000 |  |  |
| `birth` | 7, 7, 7 | 1.000 (1.000) | 0.081 | 0.92 | 0.971 | 0.996 | 0.088 | 1.000 (1.000) | 0.000 | 3 |  |

## New York

`wakemap score --file new_york_2020-12-01_to_07.csv.gz --centre -74.033,40.64 --craft N`, with `--seed`
301 to 305. The yardstick was tuned once, since the splits do not depend on the fleet. Its best setting
for a floor of 0.01 (350 m, 12 components, regulariser 0.07) lies on two edges of the grid, so a wider
grid could make the margins smaller still. Figures are nats.

| Seed | Model | Test rows | Patterns | none | Floor 0.01 | Floor 0 | Floor 0.1 |
|---|---|---|---|---|---|---|---|
| 301 | Cells | 27,927 | | | -4.419 | -4.600 | -4.414 |
| | 3 craft | | 42 | 0.002 | -4.343 | -4.346 | -4.356 |
| | 30 craft | | 56 | 0.002 | -4.238 | -4.242 | -4.253 |
| | 300 craft | | 62 | 0.002 | -4.433 | -4.440 | -4.448 |
| 302 | Cells | 23,228 | | | -4.525 | -4.825 | -4.391 |
| | 3 craft | | 51 | 0.001 | -4.449 | -4.517 | -4.415 |
| | 30 craft | | 62 | 0.000 | -4.430 | -4.485 | -4.393 |
| | 300 craft | | 64 | 0.000 | -4.690 | -4.735 | -4.663 |
| 303 | Cells | 27,957 | | | -4.648 | -4.777 | -4.607 |
| | 3 craft | | 52 | 0.008 | -4.470 | -4.482 | -4.483 |
| | 30 craft | | 70 | 0.006 | -4.505 | -4.513 | -4.518 |
| | 300 craft | | 65 | 0.007 | -4.819 | -4.831 | -4.825 |
| 304 | Cells | 30,252 | | | -4.446 | -4.594 | -4.396 |
| | 3 craft | | 46 | 0.004 | -4.317 | -4.320 | -4.328 |
| | 30 craft | | 60 | 0.004 | -4.277 | -4.283 | -4.290 |
| | 300 craft | | 73 | 0.003 | -4.514 | -4.523 | -4.524 |
| 305 | Cells | 23,518 | | | -4.742 | -4.920 | -4.625 |
| | 3 craft | | 49 | 0.003 | -4.451 | -4.463 | -4.441 |
| | 30 craft | | 60 | 0.003 | -4.503 | -4.525 | -4.503 |
| | 300 craft | | 64 | 0.002 | -4.735 | -4.756 | -4.732 |

# After the work on speed: commit b48edfe

The fuse, the posterior and the learner were all rewritten for speed, so the suite ran again on new seeds,
beside 0.1.0 (411d302) on the same worlds. No run was dropped or repeated.

**On the simulated worlds it is a draw.** Both find the exact set in 40 of 46. The new model gains `clutter`
and `harbour` on seed 601, and loses `rare` 601 and `spread` 602. Its RMSE is 5% lower in the geometric
mean, with `rare` 601 and `forks` 601 much worse. Steps are 4% smaller in `fields12`, and about a tenth
larger in sparse worlds. `clutter` 601 listed up to three patterns too many along the way, where 0.1.0
listed one too few.

**On New York it is worse with few craft:** by 0.05 nats at 3, and 0.02 at 30, and better by 0.01 at 300.
With the rule that doubts corners turned off, 3 craft score -4.427 against -4.455, so that rule is about
half of the loss. It was kept, since it [parts unrelated flows](split-fields.md#corners). The splits and the
yardstick are those above.

| Craft | Nats with a floor of 0.01, seeds 301 to 305 | Patterns |
|---|---|---|
| 3 | -4.343, -4.468, -4.596, -4.307, -4.559 | 63, 71, 62, 69, 67 |
| 30 | -4.269, -4.429, -4.557, -4.265, -4.533 | 87, 89, 96, 98, 92 |
| 300 | -4.432, -4.662, -4.816, -4.511, -4.711 | 77, 92, 85, 94, 88 |

**Not run:** an hour at 300 craft; any kind but `fields12`, `fields4` and `uneven` through real craft; the
time to list a new lane through real craft.

## 300 craft, 5 minutes, beside 0.1.0

`wakemap score --seed 601 --seed 602`. The last four columns are 0.1.0's.

| Kind | Seed | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Step, B | Listed, right | ARI | RMSE | Step, B |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `lanes` | 601 | 8, 8, 8 | 1.000 (1.000) | 0.062 | 1.07 | 0.969 | 1.00 | 1.6 | 8, 8 | 1.000 | 0.064 | 1.5 |
| `lanes` | 602 | **10, 9, 10** | **0.912** (0.996) | 0.134 | 1.00 | 0.955 | 1.00 | 1.7 | **10, 9** | 0.912 | 0.134 | 1.5 |
| `fields` | 601 | 10, 10, 10 | 1.000 (1.000) | 0.136 | 1.06 | 0.971 | 0.99 | 7.4 | 10, 10 | 1.000 | 0.166 | 7.7 |
| `fields` | 602 | 7, 7, 7 | 1.000 (1.000) | 0.144 | 1.45 | 0.956 | 0.95 | 5.8 | 7, 7 | 1.000 | 0.141 | 6.0 |
| `fields4` | 601 | 4, 4, 4 | 1.000 (1.000) | 0.046 | 1.08 | 0.953 | 1.00 | 3.8 | 4, 4 | 1.000 | 0.045 | 3.8 |
| `fields4` | 602 | 4, 4, 4 | 1.000 (1.000) | 0.091 | 1.12 | 0.967 | 0.99 | 3.8 | 4, 4 | 1.000 | 0.092 | 3.8 |
| `fields12` | 601 | 12, 12, 12 | 0.983 (0.993) | 0.161 | 0.97 | 0.959 | 0.97 | 9.1 | 12, 12 | 0.984 | 0.148 | 9.5 |
| `fields12` | 602 | 12, 12, 12 | 1.000 (0.999) | 0.148 | 1.25 | 0.972 | 0.99 | 8.9 | 12, 12 | 1.000 | 0.147 | 9.3 |
| `narrow` | 601 | 11, 11, 11 | 1.000 (1.000) | 0.081 | 1.07 | 0.972 | 1.00 | 2.0 | 11, 11 | 1.000 | 0.082 | 1.8 |
| `narrow` | 602 | 12, 12, 12 | 1.000 (1.000) | 0.090 | 0.88 | 0.955 | 1.00 | 1.9 | 12, 12 | 1.000 | 0.091 | 1.7 |
| `hub` | 601 | 12, 12, 12 | 1.000 (0.999) | 0.097 | 1.01 | 0.956 | 1.00 | 2.8 | 12, 12 | 1.000 | 0.098 | 2.5 |
| `hub` | 602 | 12, 12, 12 | 0.998 (0.999) | 0.097 | 0.88 | 0.955 | 1.00 | 2.6 | 12, 12 | 0.999 | 0.093 | 2.3 |
| `forks` | 601 | 7, 7, 7 | **0.743** (0.766) | 0.142 | **2.23** | 0.967 | 1.00 | 2.2 | 7, 7 | 0.743 | 0.087 | 2.0 |
| `forks` | 602 | 8, 8, 8 | **0.782** (0.799) | 0.077 | 1.13 | 0.964 | 1.00 | 2.6 | 8, 8 | 0.781 | 0.061 | 2.3 |
| `opposed` | 601 | 10, 10, 10 | 1.000 (1.000) | 0.074 | 0.94 | 0.953 | 1.00 | 3.0 | 10, 10 | 1.000 | 0.071 | 2.7 |
| `opposed` | 602 | 8, 8, 8 | 1.000 (1.000) | 0.044 | 1.03 | 0.948 | 1.00 | 3.0 | 8, 8 | 1.000 | 0.045 | 2.9 |
| `overtaking` | 601 | 12, 12, 12 | 1.000 (0.999) | 0.063 | 0.99 | 0.967 | 1.00 | 3.3 | 12, 12 | 1.000 | 0.064 | 3.1 |
| `overtaking` | 602 | 8, 8, 8 | 0.999 (0.999) | 0.066 | 0.99 | 0.954 | 1.00 | 3.2 | 8, 8 | 0.999 | 0.065 | 2.8 |
| `mixed` | 601 | 7, 7, 7 | 0.997 (0.998) | 0.065 | 1.01 | 0.954 | 1.00 | 3.0 | 7, 7 | 0.997 | 0.068 | 2.7 |
| `mixed` | 602 | **10, 9, 11** | **0.905** (0.996) | 0.151 | **1.95** | 0.958 | 0.97 | 3.5 | **10, 7** | 0.845 | 0.478 | 3.2 |
| `rare` | 601 | **10, 5, 9** | 0.988 (1.000) | 0.526 | **5.43** | 0.940 | 0.97 | 2.4 | 9, 9 | 0.998 | 0.201 | 2.1 |
| `rare` | 602 | 9, 9, 9 | 1.000 (1.000) | 0.073 | 1.00 | 0.951 | 1.00 | 2.1 | 9, 9 | 1.000 | 0.081 | 1.9 |
| `uneven` | 601 | 5, 5, 5 | 1.000 (1.000) | 0.050 | 0.89 | 0.959 | 1.00 | 2.6 | 5, 5 | 1.000 | 0.050 | 2.2 |
| `uneven` | 602 | 10, 10, 10 | 0.999 (1.000) | 0.394 | **4.59** | 0.969 | 1.00 | 3.4 | 10, 10 | 0.999 | 0.420 | 3.1 |
| `spread` | 601 | 6, 6, 6 | 1.000 (1.000) | 0.099 | 0.66 | 0.975 | 0.99 | 2.6 | 6, 6 | 1.000 | 0.113 | 2.3 |
| `spread` | 602 | **10, 9, 9** | 0.998 (1.000) | 0.107 | 0.74 | 0.954 | 1.00 | 2.7 | 9, 9 | 0.996 | 0.108 | 2.5 |
| `many` | 601 | **24, 21, 23** | 0.954 (0.997) | 0.126 | 1.01 | 0.971 | 0.99 | 2.9 | **23, 22** | 0.973 | 0.121 | 2.7 |
| `many` | 602 | 17, 17, 17 | 0.990 (1.000) | 0.083 | 0.78 | 0.954 | 1.00 | 2.9 | 17, 17 | 0.990 | 0.085 | 2.6 |
| `birth` | 601 | 8, 8, 8 | 0.998 (0.999) | 0.073 | 0.74 | 0.953 | 1.00 | 3.3 | 8, 8 | 0.998 | 0.075 | 3.0 |
| `birth` | 602 | 6, 6, 6 | 1.000 (1.000) | 0.099 | 0.98 | 0.953 | 1.00 | 3.4 | 6, 6 | 1.000 | 0.100 | 3.1 |
| `gradual` | 601 | 6, 6, 6 | 0.955 (0.996) | 0.064 | 1.27 | 0.953 | 0.99 | 2.5 | 6, 6 | 0.955 | 0.065 | 2.2 |
| `gradual` | 602 | 10, 10, 10 | 0.985 (0.997) | 0.057 | 0.94 | 0.967 | 1.00 | 2.8 | 10, 10 | 0.985 | 0.057 | 2.5 |
| `partition` | 601 | 10, 10, 10 | 0.997 (0.998) | 0.068 | 1.16 | 0.953 | 1.00 | 3.0 | 10, 10 | 0.997 | 0.071 | 2.7 |
| `partition` | 602 | 11, 11, 11 | 1.000 (1.000) | 0.083 | 0.91 | 0.954 | 1.00 | 4.1 | 11, 11 | 1.000 | 0.083 | 4.0 |
| `noisy` | 601 | 6, 6, 6 | 1.000 (1.000) | 0.136 | 1.42 | 0.956 | 0.92 | 3.0 | 6, 6 | 1.000 | 0.135 | 3.0 |
| `noisy` | 602 | 8, 8, 8 | 0.997 (0.997) | 0.127 | 1.37 | 0.946 | 0.94 | 3.4 | 8, 8 | 0.996 | 0.125 | 3.7 |
| `slow` | 601 | 4, 4, 4 | 1.000 (1.000) | 0.059 | 1.47 | 0.963 | 1.00 | 3.4 | 4, 4 | 0.999 | 0.061 | 2.6 |
| `slow` | 602 | 4, 4, 4 | 1.000 (1.000) | 0.074 | 1.04 | 0.955 | 1.00 | 3.8 | 4, 4 | 1.000 | 0.077 | 2.8 |
| `untracked` | 601 | 7, 7, 7 | 0.962 (1.000) | 0.142 | 1.29 | 0.960 | 0.99 | 4.3 | 7, 7 | 0.961 | 0.137 | 4.3 |
| `untracked` | 602 | 9, 9, 9 | 1.000 (1.000) | 0.090 | 1.15 | 0.959 | 0.99 | 3.9 | 9, 9 | 1.000 | 0.092 | 3.8 |
| `clutter` | 601 | 9, 9, 9 | 0.970 (0.998) | 0.096 | 1.24 | 0.971 | 1.00 | 5.8 | **8, 7** | 0.908 | 0.230 | 5.7 |
| `clutter` | 602 | 8, 8, 8 | 1.000 (1.000) | 0.059 | 0.82 | 0.970 | 1.00 | 3.6 | 8, 8 | 1.000 | 0.063 | 3.3 |
| `ragged` | 601 | **12, 8, 11** | **0.915** (0.997) | 0.129 | 1.17 | 0.957 | 0.98 | 3.8 | **12, 8** | 0.915 | 0.127 | 3.8 |
| `ragged` | 602 | 6, 6, 6 | 0.999 (0.999) | 0.060 | 1.06 | 0.956 | 0.99 | 2.9 | 6, 6 | 0.999 | 0.062 | 2.6 |
| `harbour` | 601 | 8, 8, 8 | 0.997 (1.000) | 0.119 | 0.73 | 0.946 | 1.00 | 3.6 | **9, 8** | 0.997 | 0.272 | 4.4 |
| `harbour` | 602 | 13, 13, 13 | 1.000 (1.000) | 0.302 | **1.72** | 0.969 | 0.98 | 4.1 | 13, 13 | 0.999 | 0.496 | 4.7 |

## 30 craft, an hour

`wakemap score --craft 30 --seconds 3600 --seed 603`.

| Kind | Seed | Listed, right, true | ARI (ideal) | RMSE, m/s | x central | cov | mean | Step, B |
|---|---|---|---|---|---|---|---|---|
| `lanes` | 603 | 11, 11, 11 | 0.996 (0.994) | 0.075 | 1.23 | 0.956 | 0.99 | 2.2 |
| `fields` | 603 | 6, 6, 6 | 1.000 (1.000) | 0.082 | 1.09 | 0.973 | 1.00 | 3.0 |
| `fields4` | 603 | 4, 4, 4 | 1.000 (1.000) | 0.069 | **1.51** | 0.953 | 0.99 | 2.8 |
| `fields12` | 603 | 12, 12, 12 | 0.990 (0.991) | 0.104 | 1.23 | 0.952 | 0.98 | 4.5 |
| `narrow` | 603 | 12, 12, 12 | 1.000 (1.000) | 0.140 | 1.24 | 0.946 | 0.99 | 2.1 |
| `hub` | 603 | 12, 12, 12 | 0.995 (0.993) | 0.099 | 1.09 | 0.966 | 0.98 | 2.7 |
| `forks` | 603 | 8, 8, 8 | **0.733** (0.834) | 0.493 | **6.24** | 0.953 | 0.96 | 3.1 |
| `opposed` | 603 | 7, 7, 7 | 1.000 (1.000) | 0.054 | 1.12 | 0.950 | 1.00 | 3.1 |
| `overtaking` | 603 | **11, 9, 11** | **0.814** (0.905) | 0.456 | **1.64** | 0.944 | 0.97 | 2.9 |
| `mixed` | 603 | 5, 5, 5 | 0.999 (0.999) | 0.053 | 1.27 | 0.952 | 1.00 | 2.6 |
| `rare` | 603 | 10, 10, 10 | 1.000 (1.000) | 0.087 | 1.26 | 0.949 | 0.97 | 2.4 |
| `uneven` | 603 | 6, 6, 6 | 1.000 (1.000) | 0.055 | 1.18 | 0.966 | 0.99 | 2.8 |
| `spread` | 603 | **9, 7, 9** | **0.896** (0.989) | 0.351 | **1.91** | 0.923 | 0.91 | 3.5 |
| `many` | 603 | 21, 21, 21 | 0.968 (0.993) | 0.093 | 1.13 | 0.966 | 0.99 | 3.1 |
| `birth` | 603 | 10, 10, 10 | 1.000 (1.000) | 0.086 | 1.07 | 0.955 | 0.99 | 2.9 |
| `gradual` | 603 | 7, 7, 7 | 1.000 (1.000) | 0.047 | 1.17 | 0.955 | 1.00 | 2.8 |
| `partition` | 603 | 6, 6, 6 | 0.997 (0.999) | 0.046 | 0.86 | 0.953 | 1.00 | 3.1 |
| `noisy` | 603 | 9, 9, 9 | **0.949** (0.970) | 0.183 | 1.39 | 0.947 | 0.90 | 4.1 |
| `slow` | 603 | 5, 5, 5 | 1.000 (1.000) | 0.058 | 1.35 | 0.952 | 1.00 | 5.2 |
| `untracked` | 603 | 6, 6, 6 | 1.000 (1.000) | 0.075 | 1.32 | 0.966 | 0.99 | 3.1 |
| `clutter` | 603 | 8, 8, 8 | 0.988 (0.990) | 0.081 | 1.25 | 0.977 | 0.99 | 4.4 |
| `ragged` | 603 | 6, 6, 6 | 0.956 (0.997) | 0.077 | 1.35 | 0.953 | 0.99 | 3.2 |
| `harbour` | 603 | 9, 9, 9 | 0.998 (1.000) | 0.193 | 0.93 | 0.948 | 0.87 | 3.1 |

# Release 0.4.0, beside 0.3.0 and 0.2.0

Commit 26d88a5, on seeds 8101 to 8103; one later change to the model touches only absorbing, which these runs do
not use. The old releases ran with today's worlds and scoring copied in. No run was dropped or repeated. Seeds
8101 to 8104 had served a few runs of `tide` on 12 craft; nothing else had seen them.

**In total it is better than both,** and its regions hold the true mean as 0.2.0's did, with 0.3.0's bytes. Ids that
later resolved to nothing: 4, for 8 and 33.

**Kind by kind it misses.** `hub` and `gradual` have twice and 1.6 times the better release's error. In two `hub` worlds a
lane is split, and in one of `gradual` two lanes are swapped. `narrow` and `forks` have 15 to 17% more, also where the set is
exact, so that is not the join alone. `spread` has 5% more, and one `offsets` world lists a pattern too many.
[The review's](review-of-the-model.md) changes are not the cause: the first four kinds score the same without them.

`python benchmarks/kinds.py now.jsonl --seed 8101 --seed 8102 --seed 8103`: 30 craft, 200 s. Each cell is
0.4.0 / 0.3.0 / 0.2.0.

| Kind | Exact sets of 3 | RMSE, m/s | cov | mean | Step, B |
|---|---|---|---|---|---|
| `lanes` | 3 / 3 / 3 | 0.112 / 0.112 / 0.119 | 0.97 / 0.95 / 0.96 | 0.99 / 0.98 / 0.99 | 1.2 / 1.2 / 2.8 |
| `fields` | 3 / 3 / 3 | 0.102 / 0.116 / 0.111 | 0.96 / 0.94 / 0.96 | 1.00 / 0.99 / 1.00 | 3.2 / 3.2 / 6.4 |
| `fields4` | 3 / 3 / 3 | 0.081 / 0.086 / 0.089 | 0.96 / 0.95 / 0.96 | 1.00 / 1.00 / 1.00 | 2.2 / 2.2 / 4.5 |
| `fields12` | 3 / 2 / 1 | 0.176 / 0.282 / 0.276 | 0.96 / 0.94 / 0.96 | 0.98 / 0.96 / 0.99 | 5.1 / 5.1 / 9.9 |
| `narrow` | 2 / 2 / 2 | 0.256 / 0.218 / 0.222 | 0.97 / 0.95 / 0.96 | 0.95 / 0.91 / 0.98 | 1.8 / 1.8 / 2.4 |
| `hub` | 1 / 2 / 3 | 0.298 / 0.179 / 0.134 | 0.95 / 0.94 / 0.96 | 0.97 / 0.96 / 1.00 | 2.7 / 2.6 / 4.0 |
| `forks` | 2 / 2 / 1 | 0.249 / 0.220 / 0.216 | 0.97 / 0.95 / 0.96 | 0.99 / 0.95 / 0.98 | 2.3 / 2.3 / 3.3 |
| `opposed` | 3 / 3 / 3 | 0.090 / 0.090 / 0.097 | 0.97 / 0.96 / 0.97 | 1.00 / 1.00 / 0.99 | 2.3 / 2.3 / 3.4 |
| `overtaking` | 2 / 0 / 2 | 0.178 / 0.188 / 0.215 | 0.97 / 0.95 / 0.97 | 0.97 / 0.95 / 0.97 | 2.4 / 2.5 / 3.7 |
| `mixed` | 3 / 2 / 2 | 0.100 / 0.109 / 0.109 | 0.96 / 0.95 / 0.96 | 0.99 / 0.98 / 0.99 | 2.8 / 2.8 / 4.7 |
| `rare` | 3 / 3 / 3 | 0.122 / 0.124 / 0.136 | 0.96 / 0.94 / 0.95 | 1.00 / 0.99 / 1.00 | 2.0 / 2.0 / 2.7 |
| `uneven` | 3 / 3 / 3 | 0.113 / 0.114 / 0.146 | 0.98 / 0.96 / 0.97 | 0.99 / 0.98 / 0.99 | 2.8 / 2.8 / 4.4 |
| `spread` | 3 / 3 / 2 | 0.107 / 0.102 / 0.141 | 0.97 / 0.96 / 0.96 | 1.00 / 0.99 / 0.99 | 2.4 / 2.4 / 3.6 |
| `many` | 0 / 0 / 0 | 0.199 / 0.291 / 0.303 | 0.97 / 0.95 / 0.96 | 0.98 / 0.95 / 0.91 | 2.8 / 2.8 / 4.5 |
| `offsets` | 2 / 3 / 3 | 0.216 / 0.294 / 0.217 | 0.95 / 0.88 / 0.94 | 0.98 / 0.76 / 0.97 | 4.1 / 4.1 / 8.2 |
| `birth` | 3 / 3 / 3 | 0.102 / 0.107 / 0.141 | 0.96 / 0.95 / 0.96 | 0.99 / 0.98 / 1.00 | 3.2 / 3.2 / 4.9 |
| `gradual` | 0 / 1 / 1 | 0.243 / 0.148 / 0.221 | 0.95 / 0.95 / 0.95 | 0.96 / 0.97 / 0.97 | 2.8 / 2.8 / 4.6 |
| `partition` | 3 / 3 / 3 | 0.136 / 0.139 / 0.137 | 0.97 / 0.95 / 0.96 | 0.99 / 0.98 / 0.99 | 3.1 / 3.1 / 4.6 |
| `tide` | 2 / 2 / 2 | 0.277 / 0.369 / 0.344 | 0.96 / 0.94 / 0.96 | 0.83 / 0.71 / 0.81 | 3.0 / 3.0 / 5.0 |
| `weekend` | 2 | 0.127 | 0.96 | 0.96 | 2.8 |
| `clock` | 3 | 0.075 | 0.96 | 1.00 | 3.1 |
| `noisy` | 3 / 3 / 3 | 0.156 / 0.163 / 0.168 | 0.95 / 0.95 / 0.95 | 0.98 / 0.90 / 0.95 | 2.6 / 2.6 / 4.5 |
| `slow` | 3 / 3 / 3 | 0.178 / 0.200 / 0.183 | 0.97 / 0.93 / 0.95 | 0.98 / 0.94 / 0.98 | 3.9 / 3.9 / 5.4 |
| `untracked` | 3 / 3 / 3 | 0.097 / 0.130 / 0.113 | 0.96 / 0.95 / 0.96 | 1.00 / 0.96 / 1.00 | 2.8 / 2.8 / 4.4 |
| `clutter` | 3 / 3 / 3 | 0.123 / 0.136 / 0.139 | 0.97 / 0.95 / 0.96 | 0.99 / 0.97 / 0.99 | 3.3 / 3.3 / 7.0 |
| `radar` | 3 / 1 / 0 | 0.145 / 0.184 / 0.598 | 0.95 / 0.96 / 0.98 | 1.00 / 1.00 / 0.94 | 3.2 / 3.2 / 17.8 |
| `ragged` | 3 / 3 / 3 | 0.106 / 0.112 / 0.115 | 0.96 / 0.95 / 0.96 | 0.99 / 0.98 / 0.99 | 2.8 / 2.8 / 4.7 |
| `biased` | 3 / 3 / 3 | 0.135 / 0.144 / 0.139 | 0.97 / 0.95 / 0.96 | 0.99 / 0.78 / 0.95 | 3.8 / 3.8 / 6.7 |
| `harbour` | 1 / 1 / 1 | 0.401 / 0.455 / 0.646 | 0.95 / 0.93 / 0.95 | 0.94 / 0.88 / 0.94 | 3.0 / 3.0 / 5.5 |
| **All 27** | 66 / 63 / 62 | 0.152 / 0.161 / 0.175 | 0.96 / 0.95 / 0.96 | 0.98 / 0.94 / 0.97 | 2.9 / 2.9 / 5.3 |

At 300 craft for 300 s, on seed 8101, all sets are exact:

| Kind | RMSE, m/s | Central | mean |
|---|---|---|---|
| `offsets` | 0.181 / 0.209 / 0.185 | 0.126 | 0.98 / 0.70 / 0.97 |
| `biased` | 0.105 / 0.110 / 0.107 | 0.080 | 0.97 / 0.77 / 0.87 |

**New York is worse at 300 craft,** by 0.06 nats, and the same at 30. The yardstick was tuned again, and gave the
-4.556 of the first runs. Against that, 0.3.0 scores 0.42 and 0.48, and not the 0.44 and 0.49 that its manual had.
Its runs are from earlier in the same round, and 0.2.0's are those above. Two of these splits were in view when the
footprints were set.

| Craft | Nats, seeds 301 to 305 | Above the yardstick | Unanswered | Patterns |
|---|---|---|---|---|
| 30 | -4.059, -4.114, -4.292, -4.063, -4.190 | 0.41 / 0.42 / 0.15 | 0.6 to 2.0% | 44 to 49 |
| 300 | -4.075, -4.135, -4.252, -4.034, -4.199 | 0.42 / 0.48 / -0.07 | 0.5 to 2.0% | 63 to 127 |

**Not run:** any of this through real craft; an hour of any kind; other harbours.
