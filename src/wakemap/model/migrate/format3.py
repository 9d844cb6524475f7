"""Reads the bodies of releases 0.3.0 to 0.6.0. They have today's layout, with no stays.

Their watch becomes stays over the box of their rows. The record of REST held its outages.
"""

from functools import cache, lru_cache

import numpy as np

from wakemap.batch import SQUARE_M
from wakemap.kernels import codec
from wakemap.model.publish import body as bodies
from wakemap.model.publish import pulses, rounding, stays
from wakemap.model.publish.body import REST, STRAY
from wakemap.model.settings import present as settings

FORMAT = 3
_NEW = "review_t", "live", "quiet", "stays", "corners", "hours", "onward", "radar", "ais"
_LIMITS = dict.fromkeys(_NEW, (0, 0))
_LIMITS |= {"now": (0, 255), "usual": (0, 511), "recent": (-32, 255), "drift": (0, 4095)}
_LULL = np.dtype([("start_t", ">u4"), ("length_s", ">u2"), ("eighths", "u1")])
_PRIORS = (
    b"c-rk+S92T3vVN81Q?g8vVgQlT#>r^|0A^AoMaec5Ec5^Wj?)WZcY5jK+r4$`R(Y%N&^uvgy8HXOdj@w8Cl{y1>GGOwo;"
    b"Pp${WtyeU@Nkxx?%GiM!&$5ynXwYJyi178?8-QH0>vETF>Cy53T1;H0{gsq&44ZZdM%03#wEq3scKHR+-VKO*@$rU1Up"
    b"J%XA!2vp8Kg9r}}y+OzvcJ|50ux%$$`lgTvUzB^(6!_S-jgM-7P?r_%ajV4k2?R#21tk!^B>#urtpkMd#m(MdMl^;Hh|"
    b"8tOzrm?=+$d7+Nn}4#L%_j4NnT?8;&)dH}lNX?>g%{s@+k{`M?xhx9+l=iX<9%DVXTqWOhy6G2-go^+U_3VkZh!ZFZ;a"
    b"Z>FMGpjWL8s9d=T;PU!o|ENt&#mlp1<?*c(6#&Fpj<B>YPhLx&_L3G_)5PCMPfcou-wquD%2lWKfawZIP^QVipJwB2R0"
    b"pZtO3NA~~x`D^TkjEy?A{E1a?88z*kF5M;Sf7~C<@TT2Udp=IuFVciPwVI=penoN|1X1cW?2_JS9<k<yi@Jl#ZXdU@o<"
    b"-q&I!og1nzC7^+Z&F<Al^8%ogRDugbZeL@~M)`@!npy)9Xwo5xJ}QV=x(Zy92<^EJ|+~yXzn9ANPhI#-kB@<&s_XfBEf"
    b"0=flC??tW(&@`uO4e|C3{4vu#A4iCEHP=6f&HSHc9AMWpi-%ROe6UWoRu~gb+YrLNw@9pj$PUECllK{VGy|_Og4EV;02"
    b"XZ(bO@i5U&em?kqkyM+W-^&=_$r+QF=1M7DTqH)FMBRuS!^A)JkKs#=J?<CADh|i90526jJb;jv3xNzl<;78ez%ds9&9"
    b"k0PUb(h`)l(x|8w<hdgq*yc}lhnr@691dB(Y(O9@{Ux!mw|7E;P(-1K<Vsn$$3{VyfUGC#jy|33dd|33ddFFfkit5@e&"
    b"jktPxdMd@!)5A%yTrN%dkN!L)8BP%TA(1*?Wi<n7PScdDWnS}9q;?+A@Wh$LEgGNXrbIH0g|KDrGrB0D29rGDX|B+ViI"
    b"A=+TqBQTl4H`FNa8F?5c`oT$}IQoF?G0qFAxjk>68s3x-6Xa{iC=<&8!<FrxvZ}XgnS!$}{l$-Q5qP#4q5@ySKj*qZ|4"
    b"4&d#q>?$`h7_3PK2#J7WaUX7JS^6OXq*tObwv1-Yk(DxsWN8>s50c`Krw}V0KckpWGx5LB0Zy+~kD-`aSkmc$W$x$R0w"
    b"_bg0HjVk>#%HiYs29ZYzWG3}TNMzeO%Olq^v1JD+}Aok>Wn9lkmH#3fBR&R(b-IGH*meO5-K#`T*=m(hgNNs$1|bVO4O"
    b"E8nnV$i8!tMy$_U?Io>b$JKSH}U-T}?2Hj)q`_|_yK3r?x1Ep*`&qkw`sU4V8#91(SgGw4q!^Zk{TG-dU4^vY@hE39RA"
    b"eSxjbZdRGqT)&);b-TUZa5$O9o4ls5vmi)xvjG8eM7{f&VH8AB5+;<cCl!+@4530vU<K76o<|`p-si^!B^Zu8hxA#t+c"
    b"ErTP9cS-O&&-yC~_pHjWr9hZg1u*s9+RLP$ZDP`81N|^Uy0B#+NbCIA1GaC)BTppFh*jakoF7hKbnbyLvJUQ@Usd(9vW"
    b"b^JTLIdfXe$A}ZmN>pmRH-dRF~<Qt{%VXr@meF}UN##ClV17pA!^NYBN5-v1JYX6|XpITGy>yeZSP1AadJcwbtlGpygA"
    b"|jMT8c0&66p{&HQi961FGM(=U!m<^#{pr=6QcO|Oh1XK^e6b)W`Vb>Oc_M4Y~_^AkjAa!06+mDWizL7us;Qm*ve-x9@X"
    b"dWG}8`8t#g<U$>nun1wjsVT|l@%2EVYmr9Pj|uW~D>@ExuTCn@*iZ}Ln?REAvXENj5a*y8eIi`gDBZH>zHi}>pG`n}OK"
    b"rCS?|;b;~j{pb<6$I^e!K>xvDG7Y8Otf>#<2g7Ns^?Cv>0xFR@mnvl%g)1&2is*+ep#ES4;Xy0e3jfiRS=9ejbBVeG{-"
    b"tQuWLhYW@J8Z*IW*&mN$~Q3Ph#+0KLbB|j<18`-gpj9yYcyS2mmu49~{c}c!6rH<KZ+Ul|ycA)~#d-geBIipkx*$H@^E"
    b"PFg8AqfdCh9RDs@WX(dAhpjD;_T5v*TAsc#Ti4s+?_d7Nk#(V!@QaR0$4CpC@XP86=DaO~Wn#CLwz?WzG39BX{<dzaXo"
    b"t3#m;f9?Rd4UNQR3o%AvR(oBkyI8^qV0>z62ps?7iHE`&sCmbxUFs%IdXr-J}xtf9pW-y800Ujk4x9;f46Wb958yn%vw"
    b"eMnQ<qGua_4e9bV2Igj>Ludl6s#et$5TrL5k>bP^gggPu-ei|EK!c<c|yv$_|IANEJnAkrHdyx+Eu3uUY3Rs?60tjtsk"
    b"9z2sRe2EFuINv?BEqDMSsdh=9wecyYA;<PUH7U+cS#B%BmoMY1v)=)TL_FJAJ?sxB65)dnCxJyLFtk$vj@nFYVhla%jp"
    b"hl{+17zL#2TDFUT4y@45lDC#Q8_zbn8?nGkMGYsdO2FTbvuyBAnbAfd^REDhF6hRE8E1JEE}vUb;z`imVyJKR?q?z$t`"
    b"4aKdf4ILn<w7UE}_#pk^g=&?Fxh4gT<j<uY`M7WIyUSy_33oI^jSG4ewS&YBcRqi+j$aS7ejGvn_!{Ml0_eUK-!5jnfw"
    b"#YG^!S_zE!!0jA;&8$497JR39DfO4Q0^Qa4dZePu+R=?YKiG)kT?_(v(CZM(J@eZz%SOT=p1%BhuzUM(reEor)diS<vD"
    b"NT>l`JYmHE$v!2Tf4MXSG9N`>igc?QWYMFTE{!092oRJ;Y)1+iFtCzokUKkhP$3Cbtvr|0qO!@+TX9K>>SFBJ6qQ-%)U"
    b"A>IcP*T)ClK^3qdtgh8S57z-rR;<1LNJdBtUj@^7iytD<Zr2Wn8(zvB>w~7Iw5WYt$gG8@g>o%EH+sRbf)i4fC_x^tND"
    b"J?0t4R<GpFxn{pXn!x^+Ni5_5o5=ZBIO+AoW!E{tDuy=5#6-b%DdAR$;{I6hLxmgb(17LvCH1q4*2PTzLin?p07A#X7B"
    b">lqzi*G4%?RPzpG$E(zh=QpqG>C(VJhs)A`#GD@frEs5f7yn$rPSeeGs)aCZ-7OV3Mmr~~_;d_p+-+I&OENwg_8;(aoT"
    b"r>%f>>Q5+a??!dc6NRn48tVZ-U0HRgQMZRs@Rs>`-<J88Sw;v&!QAkRFtqC4bsf#Q};AZjhfGysr4Uo9mS2dWc>aZ>`U"
    b"tXePV&&F{{N28B$GC<}WCtm}%B90!iL?87PP~;|BqT!yTWeTzEp!&-r;YhWgJm8?qoL?5Z&^txg}fKd+#pG1Q-msjbR6"
    b"#6H5M(p!JxeITRsdo%st^MHsY3Yw$6!Cd$Yqn}YsnN7#SZZ`n+n%1eR{eg#2+*vxQb4)RZ&oeEz*C)^pm5xqqqmUTtJx"
    b"zT|3ZVoDEmGSTDjbL3@pV@W`Y{WCKk@v2bH+?^;qmnq@>Q3k3^RrDGDit-%5@drbiE)bAFL80^9EEF*}wuG-RIT?jmi<"
    b"f724#QGGsur$Xw*{4O5pYYC>MAbY?ggjXsPm9FabPSX)4eVtl<KU8($m&63+c@BznT0tAsQmoMV$s2`G*-@kzJIx2k;E"
    b"34Y-#t*l<NBiJnvZ#l=+u7-kBb{B<+aJdqoqv7>*DjFz2&m5rbcXP#m7@dN?4KB@FZ}kPULUdy>f`#&52!~7&~1aS4Cs"
    b"ZS{zlk*j$T9)Rv<e4u0nzDfB#gogxS(}`0Kg<1W?@g3r=2LE26&(&>_&zrPmjo034m-vZfG#r!a=gEniab-xS&4DNTgM"
    b"F(I9V;wNgCGPh~sFV&PRTw*fhzbelHQ7e!N4#=iW2;^Gluo{mKB{R$Xc&Jr%X`-e)pk&^<@O`4QMCgmgKL5DC9H%n=-7"
    b"n`e6>f!ZECFsMF6bZ;%q1egRM^5KH61|JD$Om*mkNN}b<sMX&2b5MVl%)OO1NBJYJnz@sw{a!*H9n01-O^DcUBbABE%H"
    b"MO3wXwNDa)g^!-nXeZ=^B2qVJW;^O7=jbSL!{W=H!%@ALx(J(4d&g9;GIDmA?-q!qiR3(R@{nF?s;duYwtT0%;)DnmPf"
    b"%7NeLm~a~QY})X9v&0BKv%Xuty;A9Uz!3%ud3j?YV9wcvts4@|1?Q~J3N{}K=i43Q9m=_Z|5&q$aor+NMCe3ix+<)c^X"
    b"kDwp2qQ(+Ieli$(nfl9E5r{+<Lkf3yn5Nc_P5ZA~tPkN4EsQe%Gr?k%Y22V!)o<pS4VMa$n{yg&-4fX{LfHU3U`s&M>z"
    b";**f5;^syD3}YVM`}uF7{LT@7a>C6D*^e@nWr2?ultOle{GT#maEe}VY42M4;jQ*Fh+nXIuMlJM)*lkI#dOY2mCjoSCf"
    b"2PC225s`xV|I6XV_oQQ+<QmZ^L;^RneIDpXVFH#NFX~eH1#h0W}!L8EVh=I!A+fdR7x8f4|oq%xU9c3FI!Q{Aa)CGRNx"
    b"?F3Ir`!h_SxtbM-WTK|BM#-6wE$W~ZAyil$Gdx+AK_CF|SZV|mbX6Z@MI$s@6p*r&U-H+$^n#J7tfE*9UVUF=Mn#Ls}6"
    b"k3HZLz^v<O4cejO?^)Za!2;J;ugnKu2O}=*-xVu3uJ%pWY*#<2FV*Dq)^NJwB;|l#Q!&=TCMPWl!)vs^@J5^j?K;f(xW"
    b"*<m!iSnbN~4-1x&l{"
)


@cache
def coder() -> codec.Codec:
    extras, fields = (
        [_LIMITS.get(name, limits) for name, limits in own.items()]
        for own in (bodies.EXTRAS, bodies.FIELDS)
    )
    return bodies.make_codec((FORMAT, 255, 8), extras, fields, _PRIORS)


@lru_cache(maxsize=2048)
def upgraded(body: bytes) -> bytes:
    head, records = bodies.header(body), bodies.components(body).copy()
    now_t, table = min(int(head["last_t"]), bodies.MAX_TIME_S), np.array(_stays(body), stays.STAY)
    usual = pulses.LEAST_VESSELS * rounding.power(records["usual"], 8)
    eighths = [(records["drift"] // place + 4) % 8 - 4 for place in (64, 512)]
    now = (records["now"] + eighths[0] / 8) ** 2 / 9
    recent = usual * 2 ** ((records["recent"] + eighths[1] / 8) / 4) * (records["recent"] > -32)
    records["usual"] = (2 * records["usual"] + 1) * (records["usual"] > 0)  # It was rounded down.
    for name, vessels in ("now", now), ("recent", recent):
        records[name] = np.rint(pulses.ROOT_STEPS * np.sqrt(vessels)).clip(*bodies.FIELDS[name])
    records["drift"] %= 64
    unnamed = records["id"] <= REST
    records[["vessels", "adopted", "tag_bytes", "tag"]][unnamed] = 0, 0, 0, b""
    records["first_t"][unnamed] = records["first_t"].min(initial=now_t)
    quiet = now.sum() < settings.FEW_VESSELS + settings.FEW_SHARE * recent.sum()
    held = bodies.tables(body)._replace(stays=stays.Stays(table, np.zeros((0, 3))).rounded()[0])
    extras = {"format": bodies.FORMAT, "review_t": now_t, "quiet": int(quiet and len(table) > 0)}
    return bodies.write(body, records, bodies.rows(body), held, **extras)


def _stays(body: bytes) -> list[tuple[float, ...]]:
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
    low = np.floor(np.array(sector[:2]) / SQUARE_M) * SQUARE_M
    high = np.ceil(np.array(sector[2:4]) / SQUARE_M) * SQUARE_M
    box = *(low + high) / 2, *(high - low) / 2
    return [
        (stays.ASSUMED, shape, stays.MIGRATED, start, end, end - start, *box, 0, 0, 0, mark, 0)
        for shape, start, end, mark in spans
        if start < end
    ]
