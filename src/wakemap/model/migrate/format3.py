"""Reads the bodies of releases 0.3.0 to 0.6.0. They have today's layout, with no stays.

Their watch becomes stays over the box of their rows, or over one for each water if it moved during
an outage. The record of REST held its outages.
"""

from functools import cache, lru_cache, reduce

import numpy as np

from wakemap.area import Floats
from wakemap.batch import SQUARE_M
from wakemap.kernels import codec
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses, rounding, stays
from wakemap.model.publish.assumed import Box, are_near, united
from wakemap.model.publish.body import REST, STRAY
from wakemap.model.settings import present as settings

FORMAT = 3
_NEW = "review_t", "live", "quiet", "stays", "corners", "hours", "radar", "ais"
_LIMITS = dict.fromkeys(_NEW, (0, 0))
_LIMITS |= {"now": (0, 255), "usual": (0, 511), "recent": (-32, 255), "drift": (0, 4095)}
_LULL = np.dtype([("start_t", ">u4"), ("length_s", ">u2"), ("eighths", "u1")])
_PRIORS = (
    b"c-rk+S92T3vVN81Q?g8vVgQlT#>r^|0A^AoMaec5Ec5^Wj?)WZcY5jK)4f%<Zk4wR54{t1rn|qdyJv9saB^{4oG!1~=6"
    b"Um`-+$9j54IwEsv9=XVe|_;$=kPY*+V6Nz0ul~Mbm!rru7WI{m^>uMAN=3Pg?Vx=4Qo_yr4>@vM{yGW0e_w+O(57(M7h"
    b"jwM@qWHH*__)1f~JsXe=I<m2Hima8v~Jef=r?z<EAzx=$}KR7r%>JDe!-e?lV-@d2S!)gu4wf?GS2l{m%fB8IPQu*Q2_"
    b"&*2fXd3IAjr{ocv-u~>*=#aTnAxak`MmwxGkF23T6pojw@vu9>RxK$wawTLGTyg!dnO!ef7pNX?tRyP1jchy;P!X#_r|"
    b"E5{IWNkMrJhy#Rn1p{w0dyn54=2NvWZShrI!`(9BM!LBhX8F?2{`l0cs{;k45ojAsE@J(|sfG^xf%RSW#!A;mDhN84Q{"
    b"`^g_jeq{g8pTEX#$k?b;%b!>Umr>Ks>C#=I{>S~%3~$;!wddoc{US}+Q>!^j=~pDjK@g>0!!GHK<`HXNxTrg*?Dlah>s"
    b"b`er?Vv9t|^;!y1n5z4C0ML+v&jvK*(S=C!Z?09PjOQJH5_i5|O)#KL(Rww>tpr%%b#`vAh1k{&8>kVLTeaS1#FA|Cir"
    b"BbUqyH?e2GmA%A!r{AYLP=-_B)@9>~I4)xaoP}A<w@!|eH_|24lHgP;1980BLw#NI}@!sz4;WSQ)H3{&0){Fb|!GLd^c"
    b"p!)4(Il8n=WOjpJPLTKXC{-`hOg2|5EG{LmV)>*^|I&kmBrR!%k%7_Wsd);f7r}s=Ln!NV8~rGh~$fzp@av!^Sg~4_Fx"
    b"0ibTa?3U4NU8`Jbz2(>v#s%u}*uFwK<}$}`IKTuS(=$mNEQvyf6Q<EF=>PPJyT>3=C%mihSw`}g_x`S<zvdErs7UcEZM"
    b"YQ)vk(^Dy)o*qtu<#K7tfAr@e$#4SD4~f+IDytbtbDE}HE%Ta>BDM2?h9}M}ZqfK8Hzks3EQBp{pRq*=HJHQ+PjiJ{Oo"
    b"Vhr;Tm}ylN^)YL=tCF0@#mKQD(VskEz4`dx2OOPp51U(PiPR?;ph_YG&OaIkjj#N8|A@QJ#U{@9usWC4K>K-o5>m7~RO"
    b"PcXocAa=-ppuV26JB)%QY^J=Utl3%~-$F9}hi&abRguef1JQ~lb4`6%0z8wr=zk^phza1V1egnBVTcL2rge+I5NRA@0x"
    b"b^B|vuVs1H$FohLOmds_ss`--Ks!1ZG!Y+r#GHO;=b1TQD;1Xgd4}K|Jx^njLl|hyMgPKl~95C=1R8SJhW=7Je~=?R-("
    b"3)(j<zA+<4KsRYv&!@}wG%{1Mu<@eXKCwULAn!M7#>S#U~4ZJ`UN7zGs6=>oI^;)tj_oI!s=neVTxq$#VXqgPf7SYa)@"
    b">kDjccC*T?=KAG)tK04MhQrA;-sClfodrRnn+*t%BkJAH45J{5k}#okJ*k*PVF(pS0xPHn@jMD)@jm}8D8X>#Ii$z3-H"
    b"zc$a|$UsZSp*tK@lT4ZLC?4b$c^kK?S2|f+B(R&8LYppNC%AFush5#`#(aJE49({QQ}Ij=TNwG)%-cpVgCDn9@ZvfQ}~"
    b"fm@k_x(Bs}{7EuYGT=(Hn*3J?lB;P274}1Ml>{HyEFs3p?8W;n<m|w(AlyIR*Qu_x5{?wXsUvH#TXqwhr<UtJEmAv)`7"
    b"7?K&(m;|jrI1VrlM+<6eIdf}{0eRVIt~a^o)E>yXZlG@r9Z*XHVeF6Wy&CWWh<v_hBR&+2LK8PDVsTsgZ(Lh#8y6o@u>"
    b"cGr<ry*YMsM;NG`7nD+qF^>jJ_BGWdnfE%o_yewAB6h3{}(I7zu5f0JiIqB7%3XITSY#uk?!Tg>*5X=_xjU&L3h*YAy{"
    b"Dc#yw3`esN=|_*iJ(m7+2Ko;MlW8dJW=(w<KNwD9t=AK95m1TLxl}3BC|q$FQA9s%0rdwX2oGAxR``#m%%c9MnoHCj@G"
    b"nKH=F&oOgf|ig%%K@iOoEpOd=i82`Wg7yb9@~f_r`N@+KtbrLjaiZ_~1~U#|u<r9S^4=sT^`^vu-6zAS|(71tqg6x$)g"
    b"UfwA#<3k0};qYCq0ODh>70If1b(1H^x3)#>!OO&XBz2C9XFy8wIlgeq1WI#_LJi{b1NHM-{)hy<i0KPoaPgpexA-9z9>"
    b"8#8h3ODSm$O}xcpc<i_k@X6|kEF7Y5^Y~xmKa{FyePAldam*e!)<lD$dUUq_Hmg>>=2jv!XSTHeO$U$|GR}l;egTmW!5"
    b"U<&x|`ke7(H*=<ssxAlw4J+>7|?_xpp%EM@g3rjyX18T51#TSP~;!ef6pp4Giz{IEZo29e&#;Qh9J94K2gw<0*3WM!sW"
    b"@Zgzj;Y&=I#`*54ZNUQwNwrJ*tc_1G4LP>=sY!8m%5qx~zI+*9o&63#B;wh|>S2F4kq94rI0-B|VWFK0aMWgE6JzL6Z!"
    b"}Ms&bAK3A=cpZ@j8>HWiSQFA<jPvr(35snaNxBPo>Kc+~VAr7UAU12t2^LRyn|8qB69A*b#;O_tH(mRAkK%{`r}H0!|?"
    b"Wf)j4T#aZqgvJgMZEI!YrK#$ciDx`;-b*$wiCc<qz@FFuMT3~UJyP}1c%wqhlu5!mQK(6y#V*K2c84gF~x<Bdw3g#G)w"
    b"?&TW48C`Q9d3E~5r+$Q=O7wO=lDzbf^z5ZXc(7UfQ5EAQ%g)YgT$eTm~{@0j*fxS1AehyMdz^7IqZ(6kzRWyIZaytD9?"
    b"EtU*{<KtjvEV1oj7UE?WJ?QYuV`%QHxJDH?Do1WpgxrQ$8XE{MhIJGo3-`f-<0Oi(^SKRu6M9}bTD;~<usd!L}+pE7j7"
    b"4)H#axIRAU4yu3!VRfwrdbkc~vSRJ^M>0ZM_$rvrTl^4-cDr^s-0)K7SRXVsrA6)ILS`*IEtG5VxzP)b6`YW=L<#bEMO"
    b"t`2TTOyk_zZ&l{!BkntQXSfvk#D}YJ1`l1*xaP_frrrHK$X#s0$n>wF)CvrvQ>mBYXgt9CGX848>nS=E^ewaIb;_Db{K"
    b"2q*Q6kh^beggi^q1bx8={mP#f8J82G_RTWH|l2Jm1Xh{@r;|(NR#>zC7rY^Tvw^*HDxRg3a3Ey*k{nndKXKCXh*>F4x;"
    b"-X1-WaoGskeg;ox3lxxU>GLJ_KuJ592^bjRmHa4-bd^n&4?%XdlsdTqN0TDXpm+;pSq`UYSetrOs)Tz>nLutCFA$UU|&"
    b"-2?-L6Ik6A5N$dGE9GJgRX#Z0q?5lHgB%RoV_89xXx9Pao$<-!w+e$LOMG1Pyi*^mV}VONcTX?6O*{dol)jiLTjOl?)p"
    b"A@&h2mEQUj?*kd7-<#?Go(DuMQP3Ri4d%jM2>py=%4|9ocDn(n*R)Pm?GHSJ;?B}ZonwkQe4c5!y&i#fsC0B<8->JB?`"
    b"i5&QV1nLXp!2!P~kZIj<2&~(2rU8`-$iGmosLP3y-g_kgvKNWtb_HmpMv!Q?9G{rt1Yk`Cye0nKz)a$Oabh=sveDU{sF"
    b"yt<WadlpzC}Mdl)pZ<xANQ4{h?r8C31X!K!h;fVAR#M%N%6yxg^=}P4fY?j>qfe$zy6Cj9exqJ~{NBxkj{Qd=$*HP(<S"
    b"XtFpH-5O?J=zBslSMt`-Of&T9O>+;-u^h|==}35xORcuM?ig6pfiL=tsEWDX8*)Mec`tU_4<%yP#@QCen34!fNmRnWk4"
    b"?s^*6%ibMzvbumaKPcNGeJzx$_}CCrw-!(Y$+CxGI{Utsd;+7SI6fDVCvF1^0!1mNftmo<d|JcTh_Zuyde|E9<WPiZ17"
    b"jtS``6hBeBl(|h4f2pQq;S!S}|5bSwh+2VEa6mR~LLk>Vht+s|D4AL2$3v~EOA|Ha0VVU+h3*rbB|={`_W8&C<T#b_?|"
    b"wO-sc<WNBMERTaX|-(U@j2>rot8`sp$Z!R%vcgzEl9*u8Y?BY>rF76Pp3PP{QT%QVTSJRAtE<x`z6|Ex^6Jy|bc_79pl"
    b"6R&wsgLuz1_rSE@A>?6k4Ll_a}78fs{Zwy0;?$0^!Z-)3njfPQyawhlg!vUmA_O|BFqbfNJ?UzPB3CH{YW`)7(rItAS5"
    b"1T&$9}4M@muitB_3)V31-i2RY1N{&|I!pFdQ}DARcn9ooE0nI|EEa`+~Ls-0-{gNi~5-Xe>;D{LdMgmMEauRS-kiY$<v"
    b"5Jv85UcnMT0XTrBD@kd*v^_V*;X`J+`ZM&bwdZ)<WXe7vX5mKys5aBo39KM<o!Ef=`{Dq8*q;{{SU1$>r^sPT8gQ-$N#"
    b"6Q6`c6*n*HXBhM7-p_vv<#&$wlM`-M$bOWmEDL<RpcJwz<o}cjgH!Z^OMBPS4{x=fLHvTvdxaR2xBhUTEv9pJs&w8uFt"
    b"KiBFkmvf#PuBkKEwWcp6VOiejCnXs*1+E|2*FqChiW`>!Z-24XD8|&QN={*Et%@)3cf&`TM=@U``tkOCWba<v;s9mpNX"
    b"Ka7m7j5FVUfX6^G0*ZK#9H1@oON4CQ1;e~4bpF@<EwEsatbBpNhF-uR1*7@pq3e}O%?|wYT*DU7F2jqA-4s(pB(KId*q"
    b"0lOP8QN@-RI*mNY3h4QkUO%!6}LE^a+N9^&VCxTSRngzC$kn`F-YDJA%$Azr!9ZcCH_Ad)oO+3qeNt9sVA&Rb8K$*mmb"
    b"X_x)crmp8L;#0Riu|?f"
)


@cache
def coder() -> codec.Codec:
    extras, fields = (
        [_LIMITS.get(name, limits) for name, limits in own.items()]
        for own in (bodies.EXTRAS, bodies.FIELDS)
    )
    most, grains = rounding.MOST.copy(), rounding.GRAINS.copy()
    most[0], most[-1] = most[0] // 2, 1
    grains[rounding.COARSE :, 0] -= 1
    return bodies.make_codec((FORMAT, 255, 8), extras, fields, _PRIORS, most, grains)


def upgraded_cells(rows: rounding.Rows) -> rounding.Rows:
    """Weights had half as many steps."""
    rows = rows.copy()
    rows[:, rounding.WEIGHT] *= 2
    return rows


@lru_cache(maxsize=2048)
def upgraded(body: bytes) -> bytes:
    head, records = bodies.header(body), bodies.components(body).copy()
    now_t, table = (
        min(int(head["last_t"]), bodies.MAX_TIME_S),
        np.array(_stays(body), stays.STAY).ravel(),
    )
    usual = pulses.LEAST_VESSELS * rounding.power(records["usual"], 8)
    eighths = [(records["drift"] // place + 4) % 8 - 4 for place in (64, 512)]
    now = (records["now"] + eighths[0] / 8) ** 2 / 9
    recent = usual * 2 ** ((records["recent"] + eighths[1] / 8) / 4) * (records["recent"] > -32)
    cells = bodies.Cells.of(rows := upgraded_cells(bodies.rows(body)))
    held_s = np.bincount(cells.component, cells.seconds, bodies.MAX_COMPONENTS)[records["id"]]
    lags = held_s < 0.99 * usual * (now_t - int(head["since_t"]) + 1)
    # It was rounded down. Cells that are up to date say better by how much.
    records["usual"] = (2 * records["usual"] + lags) * (records["usual"] > 0)
    for name, vessels in zip(("now", "recent"), _dated(body, table, now, recent), strict=True):
        records[name] = np.rint(pulses.ROOT_STEPS * np.sqrt(vessels)).clip(*bodies.FIELDS[name])
    records["drift"] %= 64
    unnamed = records["id"] <= REST
    records[["vessels", "adopted", "tag_bytes", "tag"]][unnamed] = 0, 0, 0, b""
    records["first_t"][unnamed] = records["first_t"].min(initial=now_t)
    quiet = now.sum() < settings.FEW_VESSELS + settings.FEW_SHARE * recent.sum()
    held = bodies.tables(body)._replace(stays=stays.Stays(table, np.zeros((0, 3))).rounded()[0])
    extras = {"format": bodies.FORMAT, "review_t": now_t, "quiet": int(quiet and len(table) > 0)}
    return bodies.write(body, records, rows, held, **extras)


def _dated(body: bytes, table: stays.Table, now: Floats, recent: Floats) -> tuple[Floats, Floats]:
    """The pulses of a body with several waters, as they would have faded by date. `recent` faded by
    watched time, and `now` was of the last moments alone."""
    waters = stays.columns(table)[:, 6:10]
    if (waters == waters[:1]).all():
        return now, recent
    cells, seconds, memory_s = bodies.read(body).cells, table["seconds"], pulses.MEMORY_S[:, None]
    cell, stay, _ = stays.Stays(table, np.zeros((0, 3))).covering(*cells.mean[:, :2].T)
    own_s = np.zeros((len(table), len(now)))
    own_s[stay, bodies.components(body)["id"].searchsorted(cells.component[cell])] = seconds[stay]
    upto_s = seconds.cumsum()
    dated_s = stays.share_faded(table["start"], table["end"], table["end"][-1], memory_s) @ own_s
    was_s = stays.share_faded(upto_s - seconds, upto_s, upto_s[-1], memory_s[1]) @ own_s
    whole_s = pulses.faded_watch_s(upto_s[-1])
    recent = recent * whole_s[1] / (was_s + 1e-9)
    now, recent = np.array([np.where(own_s[-1] > 0, now, recent), recent]) * dated_s / whole_s
    return now, recent


def _stays(body: bytes) -> list[stays.Table]:
    """The time before the outages that it lists was moved up to them."""
    head, records, sector = bodies.header(body), bodies.components(body), bodies.sector(body)
    if sector is None:
        return []
    since_t, now_t, edges, lulls = int(head["since_t"]), int(head["last_t"]), [], []
    for record in records[records["id"] == REST]:
        tag = bodies.tag(record)
        edges = np.frombuffer(tag, ">u4", len(tag) // 8 * 2).tolist()
        resumed_t, outage_s = min(int(record["first_t"]), now_t), int(record["vessels"])
        if not edges and outage_s and resumed_t > since_t:  # As before 0.6.0.
            edges = [resumed_t - 1 - outage_s, resumed_t - 1]
    for record in records[(records["id"] == STRAY) & (records["tag_bytes"] > 0)]:
        tag = record["tag"].tobytes()
        lulls = np.frombuffer(tag, _LULL, min(tag[0], 9), 1).tolist()
    starts, ends = [since_t - 1, *edges[1::2]], [*edges[::2], now_t]
    starts[0] -= sum(starts[1:]) - sum(ends[:-1])
    spans = [(stays.BOX, start, end, 0) for start, end in zip(starts, ends, strict=True)]
    for start, length_s, eighths in lulls:
        for at, (shape, first, last, _) in enumerate(spans):
            if shape == stays.BOX and first < start < (end := start + length_s) < last:
                lull = stays.LULL, start, end, eighths
                spans[at : at + 1] = (shape, first, start, 0), lull, (shape, end, last, 0)
                break
    # Its own box left out the cells that were dormant.
    places = np.vstack(
        [sector[:2], np.subtract(sector[2:4], 1), bodies.read(body).cells.mean[:, :2]]
    )
    box = np.append(places.min(axis=0), places.max(axis=0)) // SQUARE_M
    boxes = _boxes(body, tuple(box.astype(int).tolist()), starts, ends)
    return [
        stays.boxed(start, end, own, shape=shape, source=stays.MIGRATED, mark=mark)
        for shape, start, end, mark in spans
        for own in [boxes[sum(resumed_t <= start for resumed_t in starts[1:])]]
        if start < end
    ]


def _boxes(body: bytes, whole: Box, starts: list[int], ends: list[int]) -> list[Box]:
    """For each time between outages, the box of the pieces that lived then. Those that lie near
    each other are one, as in `assumed`. Together they reach the edges of the `whole`."""
    records, cells = bodies.components(body), bodies.read(body).cells
    pieces, squares = records[records["id"] > REST], (cells.mean[:, :2] // SQUARE_M).astype(int)
    found: dict[int, Box] = {}
    for at, (start, end) in enumerate(zip([-1, *starts[1:]], ends, strict=True)):
        alive = pieces["id"][(pieces["first_t"] <= end) & (pieces["last_t"] > start)]
        if len(own := squares[np.isin(cells.component, alive)]):
            box = found[at] = *own.min(axis=0).tolist(), *own.max(axis=0).tolist()
            while len(near := {each for each in found.values() if are_near(each, box)}) > 1:
                box = reduce(united, near)
                found = {k: box if each in near else each for k, each in found.items()}
    if len(waters := sorted(set(found.values()))) < 2:
        return [whole] * len(starts)
    edges = np.array(waters)
    apart = np.maximum(edges[:, None, :2] - squares, squares - edges[:, None, 2:]).max(axis=2)
    np.minimum.at(edges[:, :2], nearest := apart.argmin(axis=0), squares)  # For stray traffic.
    np.maximum.at(edges[:, 2:], nearest, squares)
    edges[(edges * (-1, -1, 1, 1)).argmax(axis=0), range(4)] = whole
    # A time without pieces was in the water of the nearest that has some.
    known = (found[min((abs(k - at), k) for k in found)[1]] for at in range(len(starts)))
    return [tuple(edges[waters.index(box)].tolist()) for box in known]
