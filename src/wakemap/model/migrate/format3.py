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
    b"c-rk+S##UQvVOIlQ;s7`wj_%ChIRH03rX#gC0TY7d5NR{|2uAjBrpx8{B%#%ty>jT@u4vbX1e?Px_gHAkEfSs#o6+PZJ"
    b"t-J`u$h^^l&S(=el9@97Vstle~WYnmtzXms_n(Sv2jZuUgOG>vyf^PBiVy^0YPIS#DMw$qTAfDhpG~JXV>}XH7eq6J2C"
    b"WTg!ADP_sB&HXZttklOQyMm`zNV!8U<$dk!5;l4Xz|K;b^`@_Sd<L+?Q?Tsc;{PkN}J*?J%T<foT_Ml()>6cG4CY2vPj"
    b"sJ6)j;67`-N;XW@6110&SsN&!pufR%iZ>`JMsclweaFwZ=3K-)xFfhYn!n>WW2BI_Dnd`{`mgYo3~y65g5-+f!p7_Js6"
    b"{Q^2@<+8kyA;6dy$V+vg~XW0EH8C#8lS9rXs#LNhy^1_}Qh#n2&%NdkS+gwsxUFrEcq^=LK^(xe(6RW0y?hZMv30d04g"
    b"yifi>@)P@i{`@s|L&ip(TK>o?xQv>1PM7Wq^*`y4W_Z)?xji2z?H6gno?FdPO1~gE4uUB48g@x<G>=&G!bROdWw#GoS<"
    b"j+yKAk1;c1_u=)9nq%VGwT|+D;GO0YV0|Ir&)0<@n&B+v#;ClZf0`{4tmeyWIg`XBMS*jNSJS-=Fk`@5ZAMeC3K=_ka2"
    b"AUFY55!T$TsFyxO<ga7RB9UmU=9UL8Y$D#f*0BYJlJ~?{-9{grXKbbh54o;-fE?eXM{N!MN|7aQ~#hL{81M9{8`Cz~|P"
    b"CSsq@n{mvrgOG-BOV1j)iaaHY{OUSB!~&qdP_lkN4;!UzP8vpY<ZDgw#@Or^$(lb>;eHa1`N5&29bO*GnDXPe}2D_!ya"
    b"rPnoj25x9e~7G5>S5Gre<8$vh=n2Gd+wp**A9%%y~{id=5^I14G|GH!Z2=~QbboBmglWtpE}uz#O_pMRf!pa0UMUc7j5"
    b"aovck=jZ2AJU>642FvBrl>g|@Lz3Zyp&t^d^Ho+emgY1~xmxBme?@BV5e-kAS=^!VNp4Cc(^v>w=03xV5^6B%6Q1S@y_"
    b"g8;io!MWI3_tJ$%!P+qJ*&@siMqs-yTzk`}YE|FrI$dAfn5{S>Hd3OVrG|L2_o%dXC5AVWK=^zun(|H%j~hUcGt!D>1r"
    b"}U+(SwI^}--FJ8WU*-3mmnCHb<StP%F(T`oLy%(#N+zEaE(RehTQy=gSetkU{#C``a_I^7$3j79gbG}01kqKF@&X62MV"
    b"sYoy$7a)*FK&HCJB0c{EFYQ=^tx3+an=O&qfT!;i^M~%^W)BV0tq^fasRhZ1{t2s)OG_mD=VR5^UalPy?JQWR(U)VdaX"
    b"olDWypi5xMcA3#*Lq{pD#j9{D4*YvUczoM|HoA%bsB0<z$girPY#PB987sM8B*2gDIkcQ}Xsgfib>SxHk?Pe-q<7O=uv"
    b"b~l&U+U$0fS<Us&^RsTZ*BcHe(|D5y6?PT`iEcI^K#r()KQoMiC`!VF()FZb5``gDED5Zj8pQJ`gvI-Oxu68Yk>`+3%X"
    b"T}4AI&MG^t8zfX$D1)<g~G7LDucfd<7MZq6vxw(mkJ6(tI9zWyAO~CK~5=CG3Ry_3(=w{hW0B<7t?PZT_n#voNKLW&j;"
    b"c<}qJ3Tc9Vs(JZ18KDqA0p$wiSL`c3-3Lp0Rqu8g!w_!|WhBPn+d@;X>+bH2elce?!3jC=x<-R^isn9g7x5$GSwkvt<4"
    b"=f@=Nu+@!WlABL5GEz4Z2Lll<M}n({!JVZraU2v4?FrvOr<};&o>LaTV={1dSxr8Y=$&$9R~mk2q~L6jf4FufW%flhw-"
    b"RhcW0S)IBH$Md`K>D3M&Y5sG9=91v2=h%`Nr$cYd8)L51&dQ#eVvAAg%?LZY(dT4z}UUd9$zA6m@zm}zTNu78TJUa#L9"
    b"O;ftHu^5hKA<~Z?fqN|d=M3~83?|c1+Rd8!Fn%zc##*l@;3A+BsdK4Prct=!GNOon*aGSmMi3sflCAI`O_@dg&oq~)JK"
    b"$f6R*j~G;s|df4wyqTo|*(N5BMYo-}N)_^Id!$p7h3ZaN3Q}r$Ydk@%Z3S&c_Q>lbsBwA*md4YqM@8OCT(<UIityD7p3"
    b"BKZ3FG`3wZOfTN1^K}#zcA^@#2MbLs1Dht`rGfR}Hg1z6d(J<co2b0Qaj$}YjAw0t*GDtDL?$j*im;gTS=qIe2gpgZG_"
    b";_CC4uu<bUgQNPSWu17&d7QN;73wfNQt&Du1X9qR$i7_OFh?lhT*olTja?78T+uzBzB0ad|{BktUfGVtN;DNp>V+H!!m"
    b"0X{pZG=BEDW;esFj>_YiIYU+$;)>i7GD$t-2{CZ?0npc(XZ5?e$^w!&k7IG)wLVEnK@ng)^H$l(39eS9ceHM$}=n`C9C"
    b"TJYeRY~f2xn8x|;nQg%X2uZb%0J1hd#WdvD-e)Go*(u9yMfmdP`0Bjx07N35ZLA*lhZBkL!H1K;q7xa~sQ^c9CN?pK9`"
    b"{D`gz0SSKpbKXP9JYFX<7zTkR0Otqj0))%9EMAW&c#V48bkVjcE~1?u@_#tZS76EG8;L3y2+2*nh9wBuqut4B?-4^b>F"
    b"jArPE!8!pas=a7Z?d1mqXF9mw6j$I)=+^l0QCovIj<AIl%DbWIp%iI+$ykr*RZ*`qJjsbF$=Mv-Rw#;xiD%br{2T(A_f"
    b"V?YmOlR=DQ|xfds}DF_uzLs5SUSglhA$|0j*f?Mxdm8ghcmUrbTddCiila~@c8%yC_Uhp>s54)I-R5LXd3CYXOgqD1%U"
    b"E`xAAp>lF!Qg=R#nA5Er7=Uo54<bhtc+WS61=S3=<QkX<R>0_=iVtiIE$w51<+6~zSQ6ZGS5{CanI(jN!0+}sld{r;4p"
    b"19^z|fyDLkVRujkEC{P>HPEAVK$8_~uRoFz(!y84bl&2JNVMCv!{LUPGROL$sVOaL9~Uxf;c1~<i_eW-aID~jlqE`#$1"
    b"Bpp`}t}T#KLC~<o6x@M6q5-pU*x*s;cd&M--%<3g2fzywsdd<)SWdnA9qaSe*h$E{*U3Tyn^*i*poz0hue$0KmNp3Zz)"
    b"4wUbh%EhDC0ff7mqr`07Pd|N7+1njgqpjK5dZAwN76{00kyp1=IY#A%lSem-rUfp4Je&$l@93_0a`1-9kozBw6L$cv`6"
    b"vRc7@W{@|I3Typlx}bDx4|$>lI@)!-#a`W&Z~-TxxK&GKb{d!@DD6XAw@+A+wmaHd_MI+<J746oS9nxG1pPtXiLU#Pr$"
    b"yU-rq+S2p+RqtdJqqG-dw6GK!gI4I_}`ZI^+9STlYQU^v|KdCG++6uryOqcPNfrrD4MIbqk0foXO6!2Njz9gU&>R7`DE"
    b"&LQ>@E|uQ;6Ym2VrQe$A|DFd#EK$%L9Sr8eUm*R6V#;hf7IwP<sMoYkRqYQvgyPQ9Nu6VgIeeaJxxG$-cBpi8VjG3TQ1"
    b"5B#Q&I>eKxmQLzEI&f{D!Z;V$hFS`1_3A`_36N$)(5F7syv#jxx*?%F7%jyeZdJeAD%UpnR}Oh|C*MS!4qXcyymy7d9$"
    b"K{8ng_Ys!!T%_4J=$2Uw}s;CKhrP7(<Tr~PHws1uH2x4skC5rL&igcy&2R2J?|G)<vPYDo2wp{)cU&sBBto;53l-E(|i"
    b"&$CJR=0k*-9LU0E+&h5$eX>r?l{ufb-n#@%+dMh7jW$YxsQPQtUzZ7Pg*%Tpw0e?f%?L459;+H%b-54-+YI9gaF+(_{x"
    b"A@80v3?&FAPvG+_mz({Cyi_&)egHA|Q+eTTnx{U?Cp#$R~y>Y5S#eSi*uey+T}=mg;C6qhxH06c{;TyFW2g8!z-2G40C"
    b"ERG53BoseTyOg<26MqS(WZ@E%A^%l*7KmDbRB%8xZ9*W|I)~MGd?=Y&=Ep;=s!J0!<pCx0)&=l0oh3qFHum|)edaio@$"
    b"Y^)pQvyve1i#aD{(;wiC``f0j9zhCaLKFs#a<4P`*?E+-{22`D~6$z*Cz6zEHyD@=^;lfmCJ58@h)2z%9VNyuGuckQO1"
    b"PC{}Xr$3tphmZk51M(h*D*JBtF<`$PfKi?RJ65Y3R;NJ}Kg&GZ`0_9BZ&AUTLm+W25pT|{l7~0Q`eiDxN|J4eE)k`gL_"
    b"#Zic0zMSdA1~D+Me5-(u?uv?`@^b5YyYJwQ1q$_zU$Wh;yEi;zW)!C6u85a83aV1nV;%s2K?>(1q&HZqY~+hj%V@WPb5"
    b"zx3dNRcC}bJ|S97tbzd%y*2io7W;O383!5E3}*uSmGrSS2dI$LV&55T<z_547LF11|X`m1R98;lo7;S}&$E~3WY2~QP{"
    b"U(b9J5>?#(R6oO*M-P7fJ1D<%#GjmSvqJWxOl4W%;{~OVT_OLcOc<P^7hKx=mVS7v{T$*KY~Cxxn7s7|1#K~%voodh)`"
    b"5w2D}w=(*(I*;2=E#9*Nar&;`Y069#d5`=KbgS#xQaBxLzNH4sAdUhH-}4vxCm@V4j}W1j*kXbO&?Vcvu3t3o8HF@43w"
    b"JdW1`Ie1!1m^fGIoZ@AV!CZw?!Ej+RnRu3;!>;E63w50uy3z}O*Z%<izTC~nr$5W_|e17+R7hkiOJ0Fna;W*4Oo<`HSM"
    b"1(@C@MUPTMN-LH<)*3cDM9YY{#M-Lc*<3(a5(#6)MA0`&z;O#e8nJnLxdD+nV+@%MVI*hXH=^do{tidou{6#BF(Y6*<X"
    b"4zhv-r?_}lfL{{a(nzU}"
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
